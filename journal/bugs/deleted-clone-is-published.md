# A clone that a push had left out was published once it lost its `.git`

**Found by** a tester of the fixes to pushing.

**How it showed.** A public plain folder had a clone in `.deps/x`, which each push left out with a notice. Once its `.git` was gone, the next push published it.
Under `spur up` a plain `rm -rf` was enough, since that removed `.git` first and then spent seconds in `node_modules`. So it was for a clone that had taken the folder's own path, and been refused.

**Cause.** Only a clone that had a repository of its own was remembered, and only by a token that can list the server.

**Fix.** What a push has seen is kept. Neither record can add a file to a push.

- The listing collects the paths at which it meets a repository, bare ones too, and the push writes them in the source of the folder's repository. Every push reads that, with any token. A path is dropped when no folder is there, or with `--repo`.
- A follower remembers each git repository that it has found, by its path and its inode. So a folder that is moved back into that place is followed again, which was the [earlier objection](hidden-work-tree-loses-its-git-folder.md).

| Where the paths could be kept | |
|---|---|
| In the commit, as the division is | It has 255 bytes, and every reader sees it |
| In a cache, or as an attribute of the folder | One is lost with each container, and the other writes to the user's files |
| As repositories of their own | [Built, and undone](nested-repositories-are-left-out.md) |
| In the source | Chosen. It has 4,400 bytes, and readers don't see it. |

**Missed at first.** A tester of the fixes to pushing divided the folder, and deleted its stale repository. The part that held the former clone had left it out by that repository's note, and had written none. A push now notes all that it leaves out: `TestAFormerCloneIsNamedAndJoinsNoPartOfADividedFolder`.
Another tester then had a follower's old copy of a note renew itself, after the clone had gone. Each push now replaces that copy: `TestPlainFilesMayTakeThePathOfACloneThatAFollowerFoundGone`.

## What is left, and why

A push has two inputs: the disk, and what the server shows its token. In each case below, a history with a private clone and a harmless one end with the same inputs. No rule can push one and refuse the other, and refusing both refuses every plain folder that gains a file.

| With a clone | The same inputs, with none |
|---|---|
| It came and lost its `.git` between two pushes, or was moved and lost it, or is being copied in with `.git` last | Those files were copied there |
| It was pushed by its own path, or noted by another folder, and the token can only push | The same. Such a token must learn nothing of other owners' repositories, and the clone may be anyone's. |
| The push that saw it, or that divided the folder, failed, or a restore lost it | That push never ran, and the files were added |
| It took the folder's own path and was refused, by a process that has ended | The folder's files were replaced. A note of the refusal would have another source change the repository, and would freeze the folder when it is put back. |
| An earlier release divided the folder, and the clones' repositories were deleted | It was never divided |

Three cases are limits of the note, and not of what can be known. The listing enters no ignored folder, so it notes no clone there. The note holds 3,800 bytes, and refusing a folder with more clones would stop pushes that leave them all out. And a token that can only push would drop a repository's links by writing it.

**Tests.** `TestACloneThatAPushHasLeftOutStaysOutWithoutItsGitFolder`, `TestAFollowerTakesNothingOfACloneThatIsBeingDeleted`, and the others of `clones_test.go`.
Marked: `TestACloneThatTheServerHasNoNoteOfJoinsNoPlainFolder`, `TestACloneThatWasRefusedAtAFoldersPathStaysRefusedWithoutItsGitFolder`, `TestADivisionThatTheServerHasLostStillHolds`.

**Cost.** One more write when a folder's clones change, and a `stat` of each clone in each look. Neither was timed. Plain files that replace a clone between two pushes stay out, with the notice, until `--repo`.
688d9fc takes a source with this note for another's. After a mistaken `git init` in a followed folder, `spur up` may need a restart.
