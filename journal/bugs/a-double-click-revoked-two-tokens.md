# A double click revoked two tokens

**How it showed.** Found by a model that tested the web page of fed33ff0 in a browser. After a double click on **Revoke**, the next row's token was revoked too.

**Cause.** A button ignored clicks only while its own action ran. The list was drawn again before the second click, which landed on another button.

**Fix.** No button acts on the second click of a double click, which the browser numbers wherever it lands.

**Test.** `TestADoubleClickRevokesOneToken`.

**Cost.** Two quick clicks on one spot count as one.
