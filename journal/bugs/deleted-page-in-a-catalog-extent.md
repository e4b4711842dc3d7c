# A page that is deleted during a comparison counted as a difference

**Found by** the simulator: seed 4100163 with `--site-d` ended with `pages differ`, one of 700 new seeds.

**Cause.** Each site deletes the pages of a free extent at its own time, so a comparison excuses a page whose stamp differs from that of its extent's owner.
The catalog had just taken such an extent, and site b deleted the page between its digest and that check. A deleted page reads as zeros, and the catalog's stamp is 0 too, so the page seemed in use.
`verify` calls the same function, and could have reported a difference that did not exist. No data was wrong.

**Fix.** `is_page_of_earlier_tree` recognizes a deleted page without its stamp. My first version also excused such a page if the first page of its extent was absent too, which `NamesAUsedPageThatOneSiteLacks` rejected.

**Test.** `DeletedPageInAnExtentOfTheCatalogIsUnused` failed before the fix, and the seed passes. The race was not shown on real processes.
