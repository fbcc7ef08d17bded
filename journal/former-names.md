# The server keeps former names

Two bugs had one cause: a client with no records can't tell a new repository from one that the admin has [deleted](bugs/deleted-repository-came-back-public.md) or [renamed](bugs/hook-made-a-second-repository.md).
The options were weighed by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Nothing is public after `--data` is lost | Breaks `--public` in every container with no volume |
| Sync keeps its list of names in a repository of its own | That can be deleted too, shows up in lists, and doesn't help a hook |
| `spur repo delete` only empties the repository | Misses programs that use the API |
| A token that can only push may list its owners' repositories | Shows it every private name, costs a whole list, and misses a move to another owner |
| An index of all repositories by source | Needs filling at the upgrade, and the server would have to parse a source, whose notes change |
| A row for each name that is lost, by name and repository | Chosen. Only renames and deletions write it, and a restore takes it back with them |

A row stays when another repository takes the name, since the first one's hook still asks by it. Rows have no age limit: with one, the leak would return on that day.
A code host that uses the API and gives no `source` gets no rows.
