# Editors get grep's output, and no plug-in

In a trial, Vim opened none of three results, since their paths began with the repository's name. fzf had no preview, since no command printed a file. Every editor already reads `rg --vimgrep`, so Spur prints that, and the recipes in [the guide](../docs/editors.md) are a few lines each. A test runs those very lines in Vim, and in fzf inside tmux.

## Which repository is this checkout?

| Way | Fails when |
|---|---|
| Ask as `spur push` does | The caller isn't the admin, since no one else is shown a repository's source. It also takes two requests for each folder above the checkout, at each key that fzf sees. |
| The last two parts of the path | A developer has cloned `acme/api` into `~/src/api`, which is the usual case |
| The name of `origin` | The folder was pushed, and has no remote or another's |
| **All of those names in one search, and the one whose indexed commit the checkout has** | The repository was renamed or named by hand, and the caller isn't the admin. `git config spur.repo` settles that. |

The one search finds nothing, but its answer has the commit of each readable repository that it names. If the checkout has none of those commits, the admin's way is tried next, and then a remote's name or the short one is taken on trust: a checkout that is behind is far more common than a namesake, and the warning about its commit covers both.

## Smaller choices

- A match on the path alone is printed at `1:1`. Leaving it out would make `:grep path:cart` find nothing, and a bare name would break the format.
- `-0` prints exact names in a pipe, where all other output spells out control characters. A name that has been escaped can't be opened.
- `spur cat` is exact in a pipe for the same reason, and escapes only on a terminal.
