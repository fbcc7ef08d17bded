# A click was sure of one build's variable

**Found by** rust-analyzer, in 2 of 2,000 clicks in the crate `futures`.

**How it showed.** Two `let`s of one name each had a `#[cfg]`. A later use surely led to the second.

**Cause.** A later `let` hides an earlier one, and its attributes weren't read.

**Fix.** If a `let` has a `#[cfg]`, whatever it hides is offered too, and the answer isn't sure.

**Test.** `TestClicks/shadows.txt`.

**Cost.** None.
