# A freed user name read its former owner's code

**How it showed.** The manual and the help recommended `--jwt-user-claim preferred_username`. On Gitea, a user took a name that another had given up, and read what that one's teams could.

**Cause.** The advice asked only that users can't choose someone else's name. An identity must also never be given out again, which OpenID Connect promises of `sub` alone.

**Options.** A warning leaves existing clusters open. A list of bad claims has no end, since each provider has its own. Removing the flag shuts out providers whose `sub` differs for each application, such as Entra ID.

**Fix.** The claim must be `sub`, `oid` or `user_id`. `spur up` and `spur machine` refuse any other before they start a child.
The first fix took any claim that ends in `id`. That let in LDAP's `uid`, which is a login name, and `tid`, which makes all of a tenant's users one.

**Test.** `TestAClaimThatCanPassToAnotherUserIsRefused`.

**Cost.** A cluster that used names must rename its readers once. Spur still can't tell if a provider puts a name in a claim that is called `user_id`.
