# A click passed over a binder that no reader knew

**Found by** a model that wrote inputs to break clicks, and by Ruby's and Scala's oracles on new repositories.

**How it showed.** In Swift's `{ @MainActor (item: Int) -> Void in` and PHP's `function &() {`, a click on the inner variable surely led to a namesake outside.
We then wrote 36 inputs of that kind, in eleven languages, and 28 failed. In Rake, the arguments of `fn.sub(pat)` were their own definitions.

**Cause.** A token between a use and its declaration was a doubt only if it looked like one of a list of binders. Whatever was on no list counted as proof. And `fn` was a keyword in every language.

**Fix.** [The default is turned round](../sure-needs-proof.md#doubt-by-default). Such a token is a doubt unless it is a known declaration or plainly in an expression, and its line is offered.
In PHP, so are any braces that are neither a known block nor a known function's. A variable that was declared where its name is plainly used is a doubt too.

**Test.** `TestClicks/unknown.txt`.

**Cost.** One sure answer in a hundred is no longer sure, and one in thirty in Ruby. The first answer is right as often as before.
