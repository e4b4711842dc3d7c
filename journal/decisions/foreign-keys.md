# Foreign keys

A writer runs a transaction on current pages, one at a time, so a check needs no lock: it only has to be part of that run.

The row writer queues an event for each changed key. After the statement, `ReferenceEnforcer` handles the events, including those that cascades add, in a loop. So a chain of any
length needs no stack. A key is violated if some child has it and no parent does. This test ignores the order of changes, so `ROLLBACK TO` and later updates need no bookkeeping.

| Step | Method | Reason |
|---|---|---|
| Find the parent | A direct lookup in its key or unique index | Every payment does this, and the online validation cannot call the planner |
| Find or change the children | A generated statement | It gets index choice, constraints, indexes and redo annotations from the ordinary path |
| Deferred keys | Only those that fail at the end of their statement are kept, by the run that commits | Applications that defer every key rarely violate one |

## SET CONSTRAINTS

At first it only ran the pending checks, and left every key in its declared mode, which differed from PostgreSQL. The plan was a logged statement that changes no row. But a statement runs on a snapshot,
on accessed rows and on a writer, and each would have had to track that state through savepoints. Instead each statement carries the encoded modes, as it does its role, and `ROLLBACK TO` restores one pointer.
A commit repeats the pending checks before the first write whose modes differ. A foreign key has no stable identifier, so a mode is kept by schema and name, and `DROP CONSTRAINT` removes it:
Django sets a key immediate, drops it, and may add it again as deferred.

## Open

- The lookup of a parent counts for placement like any other read. Ledgers that reference one small table therefore commit on one instance. The plan is a cache of parent keys
  on each instance, which a delete or a key change invalidates through the guard pages, as a schema change does.
- PostgreSQL's `FOR KEY SHARE` lock on the parent is not taken, so a concurrent delete makes the later commit fail instead of wait.
