# What a forced cut drops on the promoted site

## Problem

A forced promotion cuts at the target's watermark, so that it loses exactly a tail. That voids records which the target holds in its longer streams. Only a site
that *follows* a cut exported anything, on the assumption that the old primary has every dropped commit. Simulator seed 62401959 broke that assumption: the target
was the old primary, and had already followed a lossless failover. A destroyed city breaks it too.

## Options

| Option | Result |
|---|---|
| Keep the durable vector if the target was the previous primary and has no redo of the current epoch | The first fix. Two scripted variants still lost a commit in 8 of 8 seeds: newer frames in one stream, and two followed epochs |
| Always keep the durable vector | Rejected. It is consistent, because dependency vectors are transitive, but an asynchronous standby would no longer lose exactly a tail |
| Store a vector on the site when it follows an epoch | Unnecessary. It rested on the wrong guess that an old disk which has partly caught up cannot be cut at its durable vector |
| Keep what the target holds of each epoch in which commits waited for it | **Chosen.** The history already names each epoch's primary. All three variants pass |
| The target exports its void records before it opens | Rejected. A full disk or a long scan would prolong the outage |
| The target exports them after it has opened | **Chosen** for what is still void. With one stream cut off for the last second of a load of 1,000 payments/s, the file had 1,374 transactions, 317 of them without a value that the missing stream held |

## Limits

The export at first held no claim on the redo, and ended with the site's role as the primary. [Both were fixed](../bugs/forced-export-loses-its-redo.md).
