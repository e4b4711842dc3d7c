# A default of 0.6.0 made its table and the system catalog unreadable

**Found by** a model's independent test of 0.7.0. After an upgrade, a table with `DEFAULT current_schema` gave 0A000 for every statement, and so did every catalog query and `verify`.

**Cause.** A stored expression is bound again from its text whenever its table is built. 0.7.0 added schemas and refused the function in a definition, also in a stored one.

**Fix.** Only a new definition is refused. In a stored one the function is `public`, the only schema of the releases that accepted it.

**Test.** `StoredCurrentSchemaOfAnEarlierReleaseIsPublic`.
