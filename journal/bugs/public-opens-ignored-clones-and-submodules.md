# `--public` on a folder opened submodules and ignored clones

**Found by** a tester of the clients. 688d9fc did the same.

**How it showed.** `spur push --public app/docs`, where `app` is a work tree, opened a private submodule and two clones under `docs`.
And `spur push --public site` opened a clone that `site/.gitignore` left out, which is where the README says to keep one.

**Cause.** A repository counted as nested only if the search itself had entered the work tree. No `.gitignore` of a plain folder was asked about a repository.

**Fix.** One function, `WhyWithheld`, decides for `spur push` and `spur sync`, from all that lies above the path, with and without its links. So it doesn't matter which folder was named.
Unless its own path is given, `--public` passes over a repository in a work tree, and over whatever a `.gitignore` leaves out. It does so too if a rule can't be read.

They are still indexed, private. Leaving them out would have frozen those that users have today.
An ignored clone still divides its folder. Otherwise a folder that ignores all of its clones would become one new repository, with its loose and hidden files.

**Tests.** `TestAPartOfAWorkTreeOpensNoRepositoryInIt`, `TestWhatAGitignoreLeavesOutIsOpenedOnlyByItsPath`, `TestARepositoryUnderAPartOfAWorkTreeOrAGitignoreStartsPrivate`.

**Cost.** Where a home folder is a work tree, `--public ~/src` opens no git repository, and says so: give `~/src/*`. Under `--public`, two git processes for each source that has a `.gitignore` above it.
