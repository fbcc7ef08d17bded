# Under a machine's new name, a divided or emptied folder was passed over

**Found by** a tester of the clients. 688d9fc did the same.

**How it showed.** `spur push --public=false src` exited with 0 in a new container. The plain folders `src/notes`, which had got a clone, and `src/emptied` stayed public, and it named neither.

**Cause.** Such a folder is a source only if the server has it. Below the paths that were given, that went by machine and path.

**Fix.** Each is looked up by its names, if the server has its path from any machine or can't be listed. If it proves to be the same, it is treated as on the old machine.
An empty one can't, and may be another machine's. It is still a source, so its push changes nothing, says why, and exits with 2.
That is no bug: nothing tells it from another machine's empty folder at that path, and another source may change no setting. The refusal names `--repo`.

The same tester then found a divided folder passed over if `--repo` had named it. It is now compared with every plain folder that came from its path, and refused with 2 if it is like one. If it is like none, as an empty one is, it is another source.

**Tests.** `TestANamedFolderThatIsDividedIsNotPassedOverUnderAMachinesNewName`, `TestADividedFolderIsNotPushedWholeOnceItsRepositoriesHaveLeft`, `TestAFolderThatAMachineWithANewNameCannotProveIsRefusedAndNotPassedOver`.

**Cost.** Those lookups. An emptied folder needs `--repo` once on a machine with a new name.
