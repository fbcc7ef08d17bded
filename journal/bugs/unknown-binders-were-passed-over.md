# A click passed over a binder that no reader knew

**Found by** a model that wrote inputs to break clicks, and by Ruby's and Scala's oracles on new repositories.

**How it showed.** In Swift's `{ @MainActor (item: Int) -> Void in` and PHP's `function &() {`, a click on the inner variable surely led to a namesake outside.
We then wrote 36 inputs of that kind, in eleven languages, and 28 failed. In Rake, the arguments of `fn.sub(pat)` were their own definitions.

**Cause.** A token between a use and its declaration was a doubt only if it looked like one of a list of binders. Whatever was on no list counted as proof. And `fn` was a keyword in every language.

**Fix.** [The default is turned round](../sure-needs-proof.md#doubt-by-default). Such a token is a doubt unless it is a known declaration or plainly in an expression, and its line is offered.
In PHP, so are any braces that are neither a known block nor a known function's. A variable that was declared where its name is plainly used is a doubt too.

**What a tester still found.** A model got 14 more wrong answers past it, all of which the earlier rules gave too. Most passed for expressions, such as C#'s `async (a, item) =>` and Ruby's `a = item = 1` beside a method `item`.
Two were known declarations in a condition, whose scope was misjudged, so any such declaration is now a doubt in that condition's body. All 14 are mended. **So the default narrows this kind of fault, and doesn't end it.**

We then aimed 16 inputs at what it doesn't guard, and eight failed. Six were type parameters, or variables that outlast their brackets, and are mended.

The other two were [macros that declare their argument](a-click-passed-over-a-macros-variable.md).

**Test.** `TestClicks/unknown.txt`.

**Cost.** One sure answer in a hundred is no longer sure, and one in thirty in Ruby. The first answer is right as often as before.
