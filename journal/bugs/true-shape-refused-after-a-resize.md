# After a resize, the cluster's true shape was refused

**How it showed.** A model that tested growing a cluster found it. A catalog with an empty or old disk never started with the new `--shards`, and `spur up` refused it.

**Cause.** Both compared their flags with a state from before the resize.

**Fix.** A catalog judges its flags once it has caught up, and before it may lead. `spur up` takes the shape from its catalogs' disks, and warns of a flag that a resize has overruled. With no such disk it goes by the shape that it last saved.

**Test.** `TestACatalogWithAnEmptyDiskTakesTheShapeThatAResizeHasSet`, `TestUpJudgesItsFlagsByTheShapeThatAResizeHasSet`.

**Cost.** With one of those flags, `spur up` opens each catalog's database once more.
