# `ref=` in a URL was ignored

**How it showed.** `GET file?…&ref=v1.0.0` gave the default branch's text with 200, and `DELETE repos/NAME?ref=dev` deleted the whole repository.

**Cause.** Unknown parameters are ignored, and people and agents bring `ref` from their code host's API.

**Fix.** The seven names by which hosts choose a revision get 400 on every route, before any handler. A `DELETE` refuses every unknown parameter, since any of them would mean less than everything. Refusing them on reads too would break links that have gained a tracking parameter, and programs that followed the manual.

**Test.** `TestAURLThatNamesARevisionIsRefused`.

**Cost.** A URL's query is parsed once more.
