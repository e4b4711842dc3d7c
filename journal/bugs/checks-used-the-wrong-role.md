# Privileges were checked for another role than the acting one

| | |
|---|---|
| Found by | A model's independent test of 0.7.0 |
| Symptom | A view read tables that its owner could not, when a superuser or its `SECURITY DEFINER` function read it. A dropped role, `SET ROLE` and definers kept the login's access to other sessions. `current_user` was the caller in a definer, and the triggers of a cascade ran as the deleting role. Errors printed keys from unreadable columns. An owner added names to a schema without `CREATE`. `OWNER TO` a misspelt name gave the object to the users file, and `"$user"` matched nothing |
| Cause | Superusers skipped all requirements of a plan. Sessions compared the names of logins. The role of a routine was known only to the authorization of its plans |
| Fix | The requirements of a view's owner are checked for every reader. `ExecutionContext::role_id` follows definers and actions, and sessions compare role identifiers. An error names the columns that its detail shows, and the executor checks them for the statement's role. `"$user"` is resolved at the login and at `SET ROLE` |
| Wrong guess | The first version read the privileges inside the `catch` block, where a fiber must not wait for a page |
| Rejected | Always expanding `"$user"`: each role would get its own statement texts and plans, also without such a schema |
| Test | `tests/sql/scripts/acting_roles.sql`, `tests/sql/test_error_details.py`, `test_access_to_sessions_follows_the_acting_role`, `RoleTest` |
| Cost | One more load per statement for the users of the users file. `OWNER TO` accepts of their names only the session's own. An audit trigger with `SECURITY DEFINER` must record `session_user` |
