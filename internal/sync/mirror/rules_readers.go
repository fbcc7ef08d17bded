package mirror

import (
	"slices"

	"github.com/spur-search/spur/internal/base/copied"
)

// dropReaders takes from a repository each of the sync's readers that the host doesn't give it. One that the host doesn't list loses them all.
func dropReaders(f *facts) action {
	if f.rights.isOfSparedOwner(f.repo) {
		return nil
	}
	listed, isListed := f.rights.of(f.repo)
	kept := slices.DeleteFunc(slices.Clone(f.repo.Readers), func(reader string) bool {
		isSpared := listed.isSpared || f.rights.isSparedReader(reader)
		standsIn := isListed && reader == "team:"+f.rights.earlierTeam(f.repo.Origin.HostID)
		// Another share's readers go only from a repository that has come to this one's organisations.
		isCopied := f.rights.OwnsReader(reader) || isListed && copied.IsReader(reader)
		return isCopied && !holdsName(listed.readers, reader) && !isSpared && !standsIn
	})
	if len(kept) < len(f.repo.Readers) {
		return setReaders{kept}
	}
	return nil
}

// addReaders gives a repository the host's readers, once its files are known to be that repository's.
//
// Git fetches by a path, and the path may have changed hands after the listing that gave its id. So f.known is the record from
// before the survey. If the mirror had pushed from a path by then, and the survey still finds the same id there, it was that one's throughout.
func addReaders(f *facts) action {
	listed, isListed := f.rights.of(f.repo)
	isFetched := f.known.Origin.HasSameID(listed.origin) && f.known.Origin.Place == listed.origin.Place
	if f.rights.doubt != nil || !isListed || !isFetched {
		return nil
	}
	all := without(sortedSet(slices.Concat(f.repo.Readers, listed.readers)), []string{"team:" + f.rights.earlierTeam(f.repo.Origin.HostID)})
	if !slices.Equal(all, sortedSet(f.repo.Readers)) {
		return setReaders{all}
	}
	return nil
}

// hasAdminsReaders reports readers that nothing would bring back if the repository were deleted.
func (f *facts) hasAdminsReaders() bool {
	return slices.ContainsFunc(f.repo.Readers, func(reader string) bool { return !f.copiesReaders || !copied.IsReader(reader) })
}
