# A malformed URL kept its password

**How it showed.** A model ran `spur sync https://bot:ab/cd@host/acme/web`. The password was in the log, in `spur status` and in `spur mirror list`, and so in the cluster's log and backups.

**Cause.** The slash made the URL malformed. `spur sync` then took the argument for the path of a list that is absent for now, and a source's path is its label in every report.
Other commands had the same kind of fault without storing anything: `spur push URL` and `spur up URL` repeated the argument in "no such file", and `--server`, `--public-url` and `--s3-endpoints` quoted what they refused.
A password that begins with digits, as in `https://bot:12/cd@host`, even parses, with `bot:12` as the host. `--gitea`, `--server` and `--jwks-url` then logged it at every failure.

**Fix.** A malformed source is labelled by its scheme and what follows its last `@`. A URL with an `@` outside its login is refused by every flag that goes on using it.
The one function that prints a command's error removes the logins of the process's own arguments and variables, so no new message can bring the fault back.
A pattern for URLs in messages was considered in its place. It can't tell where a password with a space ends, and it garbles help such as "https://host/name.git, git@host:name.git".

**Test.** `TestNoCommandRepeatsTheLoginOfAURLThatItRefuses`, `TestAMalformedURLIsShownWithoutItsLogin`, `TestAMessageLosesTheLoginsOfItsInputs`.

**Cost.** A server, an organisation or a JWKS whose path has an `@` must be written with `%40`. A password that was stored stays in the log's archive, so it must be changed.
