# Roles and privileges in the database

Users lived in a file on each machine, with three fixed levels. A user who was removed on one site could still read payments on another, an application could not be kept from a table or a column,
and no commit said who had made it. Meanwhile other work was adding partitions, triggers, MERGE and cursors, each of which a check could miss.

## Where to check

| Option | Why not, or why |
|---|---|
| In the session, before it submits | A payment's session reads no page, so it would judge by an outdated catalog. Statements of functions are planned only on the writer |
| At planning, with the role in the statement's text, as for the search path | Free for a cached plan. But each role gets its own plans, and a new path that forgets the prefix runs unrestricted |
| **Collect at planning, check at execution, remember in the plan** | Chosen. A plan is valid for one catalog version, and every GRANT changes that version, so "this role passed" stays true for the plan's life |

Only the last was built. A cached plan pays one relaxed load and a comparison, and the users of the file only the comparison. The plan has 8 slots; roles that collide repeat a check of a few catalog lookups.
The commit's guard pages already order every transaction against a schema change, so a revocation needed no new mechanism: the commit of an open transaction fails with 40001.

## Where to store

Fields in `TableDefinition` and `CatalogObject` would follow renames by themselves. But a GRANT would have to wait for a pending index build, copies of a sequence live in table rows,
and whatever copies a definition would copy its grants. Separate rows with hooks in the three functions that change the catalog cover statements that do not exist yet, and earlier databases need no conversion.
Those functions have no execution context, so the creating role is a catalog row for the duration of a schema statement. A field of `TreeStore` was the alternative; a second store would have lost it and made the administrator the owner of a view.

Role identifiers are random. With a counter, `CREATE ROLE r; SET ROLE r` could run on the writer as a role that another transaction had created in between.

## The users file stays

A file user needs no snapshot to log in, so it works on a site that is damaged, and a restored copy has a way in. If the database had precedence, `DROP ROLE` would revive a file user of that name.
Migration is an explicit command, because the files of the sites can differ and only the operator knows which is right.

## Wrong guesses

- I expected one check in the executor to suffice. After a locking read, a session runs further statements on the returned rows without any catalog, which would have revealed the other columns of a locked row.
  Roles now go to the writer there, which costs them a round trip in interactive transactions. To regain it, the locking read could return the catalog version and the session could check on its cached pages.
- Switching the context's role during a function with SECURITY DEFINER would have given the caller's statement those rights while it consumed the function's rows. The role is a field of each nested execution instead.
- A schema statement evaluates expressions without a plan. An independent test read another role's sequence through `ADD COLUMN ... DEFAULT nextval`, so the rule of a statement now covers the sequences that it names.
- A script of about 190 statements, compared with PostgreSQL 15, found two differences: a GRANT by a role with only column privileges, and the owner of a sequence that an administrator adds to another role's table.
  It also met an error of PostgreSQL itself (XX000 for `DROP OWNED BY` two roles that share a default ACL).

## Not done

Grant options need a grantor in `Grant` and a cascading revocation. A lossy promotion does not list the revocations that it drops, because the rows of roles have no annotation. Sessions of a role are not ended when it loses LOGIN, as in PostgreSQL.
