# A push deleted a ref that the origin only hid

**How it showed.** A model that audited the stated limits hid a branch from one login. That login's push deleted it from the index, and succeeded.

**Cause.** A ref that the origin didn't list was taken for deleted.

**Fix.** It [is withheld](../evidence-for-readers.md), and deleted only once the clone lacks it too. The reproducer now expects it withheld, and back once it is listed.

**Cost.** A deleted branch keeps its room until the clone prunes it.

**Tests.** `TestARefThatOriginLacksIsWithheldUntilTheCloneLacksItToo`, `TestEachRefIsWithheldByItself`.
