# A statement changed another object than the one it was authorized for

| | |
|---|---|
| Found by | A model's independent test of 0.7.0; the variants with `COMMENT` and `IF NOT EXISTS` while fixing it |
| Symptom | `CREATE VIEW public."bank.accounts"` made its creator the owner of `bank.accounts`. `DROP FUNCTION f(), f() CASCADE` dropped another role's `f`. `COMMENT ON FUNCTION` with a wrong signature needed no ownership. `ALTER TABLE IF EXISTS missing SET (owned_by)` ended the instance |
| Cause | Two names shared a catalog key, and only tables and sequences tested the key. `DROP FUNCTION` resolved each name again after the previous drop. The authorizer took every option named `owned_by` for that of a sequence |
| Fix | The lookups for a new name, and `store_object` itself, refuse a key that another name holds, with 0A000. `DROP FUNCTION`, `DROP OWNED` and `COMMENT` resolve first, with the authorizer's function. `TRUNCATE` is authorized from the list of tables that it then empties. `OWNED BY` compares the two owners, as PostgreSQL does |
| Rejected | Another key for names with a period: 0.7.0 could not read it after a rollback |
| Test | `tests/sql/scripts/authorized_objects.sql` |
| Cost | `public."a.b"` and `a.b` still cannot both exist |
