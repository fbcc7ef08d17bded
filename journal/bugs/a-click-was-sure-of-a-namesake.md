# A click was sure of a namesake

**Found by** models that wrote inputs to break the rules, and by compilers on new repositories.

**How it showed.** A click was sure of a global that a macro's own variable or type hides, as after `FOREVER` or `void handler(on_click) {`. A right click lost its sureness if a macro only mentioned the name. In Python it was sure of an import that an `except` assigns anew.

**Cause.** Tokens don't show what a macro, a build or a running program makes of a name.

**Fix.** [Only Go is sure](../sure-only-in-go.md). Any other answer is a best match, with the others beside it.

**Tests.** `TestAClickThatAMacroMayMisleadIsNotSure`, `TestAPythonNameThatIsBoundTwiceIsNotSure`, and `TestFollowingCode` in Chromium.

**Cost.** The call of a macro that declares a name is no longer offered as its definition.
