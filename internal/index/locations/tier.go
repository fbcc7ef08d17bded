package locations

import (
	"math/bits"

	"github.com/spur-search/spur/internal/index/access"
)

// A location's tier is its rank, lowest first. It goes by the file's role, and then by its
// repository's standing (see below). Private repositories have standings of their own, so that a
// search by someone who can't read them skips whole tiers.
const (
	privateCode = 0
	// Public repositories that aren't forks follow, the most popular first.
	mostPopular = 1
	privateFork = mostPopular + access.MaxPopularity + 1
	popularFork = privateFork + 1
	otherFork   = popularFork + 1

	// Standings is the number of tiers for each role.
	Standings uint8 = otherFork + 1
	// Tiers counts the values of Flags.Tier.
	Tiers = (uint8(Copied) + 1) * Standings

	// popularForks have this popularity or more, which is 100 stars.
	popularForks = 4
)

// Tier ranks a location of this class in a repository.
func (f Flags) Tier(w access.Word) uint8 { return uint8(f>>roleShift)*Standings + standing(w) }

func standing(w access.Word) uint8 {
	switch {
	case !w.IsPublic() && w.IsFork():
		return privateFork
	case !w.IsPublic():
		return privateCode
	case w.IsFork() && w.Popularity() >= popularForks:
		return popularFork
	case w.IsFork():
		return otherFork
	}
	return mostPopular + access.MaxPopularity - w.Popularity()
}

// BestOfRole returns the best tier, and the best public one, that have the same role as a tier.
func BestOfRole(tier uint8) (best, public uint8) {
	best = tier - tier%Standings
	return best, best + mostPopular
}

// TierSet has a bit for each of some tiers.
type TierSet uint64

const (
	inEachRole = 1 + 1<<Standings + 1<<(2*Standings) + 1<<(3*Standings)
	// Private is the tiers of private repositories.
	Private     TierSet = (1<<privateCode | 1<<privateFork) * inEachRole
	publicForks TierSet = (1<<popularFork | 1<<otherFork) * inEachRole
)

// Has reports whether a tier is in the set.
func (set TierSet) Has(tier uint8) bool { return set>>tier&1 != 0 }

// Best returns the lowest tier, or Tiers if there is none.
func (set TierSet) Best() uint8 { return uint8(bits.TrailingZeros64(uint64(set | 1<<Tiers))) }

// Worst returns the highest tier of a set that isn't empty.
func (set TierSet) Worst() uint8 { return uint8(bits.Len64(uint64(set)) - 1) }
