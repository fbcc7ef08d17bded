# A deletion ignored its body, and deleted everything

**Found by** a model that tested access and the clients.

**How it showed.** `DELETE repos/NAME` with `{"ref": …}` deleted the whole repository. `DELETE permissions` with a share's name ended every user's tokens.

**Cause.** Only a deletion's URL was checked. Routes that decode no body never looked at it. Other writes also ignored parameters, as in `upgrade/finish?dry_run=true`, and `If-Match`.

**Fix.** One table says what each route takes, and one check refuses the rest before the handler runs. A `GET` still ignores unknown parameters.

**Tests.** `TestAWriteThatWouldBeTakenOnlyInPartIsRefused`, and `TestEachRouteTakesWhatOpenAPISays`, which holds the table to the OpenAPI file.

**Cost.** A program that adds its own parameters to a write gets 400.
