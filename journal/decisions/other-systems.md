# How Data Guard with RAC and pureScale HADR ship and merge redo

The problem is the same in all three systems: several writers each produce a log stream, and a remote site must put the
streams back into one order. Neither product was run. Source 6 was read through its section on restrictions; of the
others only the opening excerpt (about 2,000 characters) was available, so a feature missing here may still exist.

## Oracle Data Guard with RAC

- **Shipping.** Each primary instance sends its own redo to an instance of the standby [1].
- **Acknowledgement.** In maximum availability a transaction commits once its redo is in the online log and the
  standby has answered. The answer means either "written to the standby redo log" or only "received, write started",
  by configuration. Without an answer the primary continues as in maximum performance [2].
- **No standby.** In maximum protection the primary shuts down when no suitable standby is left [3].
- **Merge and apply.** Since 12.2 apply can run on all instances of a RAC standby [1]. The abstract of Oracle's patent
  describes it: each instance merges redo into logical time order and distributes it to apply processes, where it is
  merged again with redo from remote instances. Progress is tracked per instance and globally, and a consistent
  logical time is published for queries [4].

The excerpts do not say how a commit on one thread waits for redo of another thread that it depends on.

## Db2 pureScale HADR

- **Shipping.** Each primary member has its own log stream and its own TCP connection to one *replay member* of the
  standby. The other standby members are inactive [5, 6].
- **Merge and apply.** The replay member has a receiving thread per stream, merges the streams into one to rebuild
  transaction order, and feeds that to parallel replay threads. Replay is limited to one member because it shares its
  code with roll-forward recovery. IBM names that member and its network as possible bottlenecks [5, 6].
- **A missing stream** stalls the merge and so blocks the other streams. *Assisted remote catchup* solves this: another
  member reads the log from the shared disk and ships it on an extra connection. It starts when the owner is down or has
  lost its connection, and ends when the owner connects again [6]. A slow but connected stream is not among the cases.
- **Receiver failure.** Receiving and replay move to another standby member automatically [6].
- **Limits in 10.5.** Only the asynchronous modes, one standby, no reads on the standby, and no automated failover
  between clusters [7]. The restriction on standby reads is still listed for 11.1 [8]. Later versions were not checked.

## What RedoGuard takes and changes

| Question | Data Guard with RAC | pureScale HADR | RedoGuard |
|---|---|---|---|
| Who ships a stream | Its instance | Its member; a peer after a disconnection | Its instance; a peer after a disconnection or when the link is late |
| Who merges | One or all standby instances | One replay member | One receiver, with parallel apply by page |
| What a commit waits for | The standby's answer | Nothing remote (10.5) | Its own record and the records that it depends on, durable on the standby |
| Reads on the standby | At a published logical time | None | At a published SCN, on every instance |
| Strictest mode without a standby | Shuts down | Not applicable | Refuses commits and resumes unaided |

One receiver is the simpler of the two merge designs, and the one whose limit IBM warns about. RedoGuard therefore
acknowledges on the durable write and not on apply, and measures apply from a backlog separately.

## Sources

1. Oracle Data Guard Concepts and Administration 18c, appendix D:
   <https://docs.oracle.com/en/database/oracle/oracle-database/18/sbydb/configuring-data-guard-standby-databases-in-oracle-RAC.html>
2. The same book for 12.2, chapter 6: <https://docs.oracle.com/database/122/SBYDB/oracle-data-guard-protection-modes.htm>
3. Oracle error help: <https://docs.oracle.com/en/error-help/db/oci-16098>
4. US patent 9,767,178, "Multi-instance redo apply", abstract as reproduced at
   <https://wiki.golden.com/wiki/US_Patent_9767178_Multi-instance_redo_apply-JKK8ANR/activity>
5. Db2 10.5, HADR standby replay in a pureScale environment:
   <https://www.ibm.com/support/knowledgecenter/en/SSEPGG_10.5.0/com.ibm.db2.luw.admin.ha.doc/doc/c0061086.html>
6. IBM's Db2 HADR wiki, HADR on pureScale: <https://ibm.github.io/db2-hadr-wiki/hadrPureScale.html>
   (`docs/hadrPureScale.html` in IBM/db2-hadr-wiki at 1f71e22f)
7. Db2 10.5, restrictions for HADR in pureScale:
   <https://www.ibm.com/docs/en/SSEPGG_10.5.0/com.ibm.db2.luw.admin.ha.doc/doc/c0061049.html>
8. Db2 11.1, reads on standby restrictions:
   <https://www.ibm.com/support/knowledgecenter/en/SSEPGG_11.1.0/com.ibm.db2.luw.admin.ha.doc/doc/c0054258.html>
