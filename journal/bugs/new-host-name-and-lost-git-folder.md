# Under a new host name, a work tree without its `.git` was published

**Found by** a tester of the fixes to pushing.

**How it showed.** A private work tree lost its `.git`, and the machine had a new name. `spur push --public` of the folder above published it as part of a plain folder, with its untracked files. 688d9fc did so too.

**Cause.** Former repositories were known by machine and path.

**Fix.** They are known by the path alone, and their push is refused, whatever name it would get.

**Tests.** `TestAWorkTreeWithoutItsGitFolderIsRefusedUnderAMachinesNewName`.

**Cost.** A plain folder whose path is a git repository on another machine needs `--repo`. If it holds repositories, they are pushed private, and its plain folders are left out.
