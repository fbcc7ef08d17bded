# A search that was cut gave a sure definition, or hid the right one

**Found by** models that tested the clients and the web page.

**How it showed.** Among over 20 classes `util.Cart`, a click surely gave `com.shop`'s for an import of `org.shop`'s. A click on `unix.Close` didn't offer Linux's, nor one behind two `export *` its definition.

**Cause.** Callers dropped the flag that says a page was cut. A path's last two parts passed for a package. `export *` was matched by names of files.

**Fix.** A cut page counts against the answer unless a narrower query covers it. That query asks for the import's whole path, or for the clicked file's platform. The package that a file declares must be the import's. Each `export *` is followed.

**Tests.** `TestASearchThatWasCutGivesTheImportedClassAndIsNotSure`, `TestLinuxGoesFirstAmongManyPlatforms` and `testdata/proofs.txt`.

**Cost.** One more search for a common name.
