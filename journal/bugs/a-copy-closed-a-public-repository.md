# A private copy closed a public repository, and then took it

**Found by** a model that attacked [the fix for short names](a-short-name-gave-a-copy-readers.md).

**How it showed.** A sync made the public `sub/api` private, gave it the files of `acme/secret/sub/api`, and later deleted it with that copy.

**Cause.** A sync closes a repository before it pushes private code there. That asked only whether the source holds its commit. Once closed it had no readers, so anyone could adopt it.

**Fix.** One with no source is closed only for a source that was given its name.

**Test.** `TestAListedProjectClosesNoPublicRepositoryByItsShortName`.

**Cost.** Any other source needs `--repo` once. Until then the old files stay public.
