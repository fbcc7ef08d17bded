package checker

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// completeness checks that the walk left out nothing that its reasons don't excuse. A repository with
// no result shows no commit, so any that it may be at can explain the answer. It returns those that do.
func (w *walk) completeness() map[*repository][]*commit {
	last := w.pages[len(w.pages)-1].Answer
	fitting, silent := map[*repository][]*commit{}, map[int]bool{}
	for _, repo := range w.alive(w.whole) {
		indexed := w.visible(w.User, repo, last.Snapshot, w.first)
		fitting[repo] = indexed
		if !w.owesAllOf(repo) {
			continue
		}
		w.namedCommit(repo, indexed)
		if last.Has(contract.ReasonBudget) {
			continue
		}
		// A repository is held back whole, so that explains nothing once it has a result.
		if len(indexed) > 1 && indexed[0] == repo.heldBack && w.hasShown(repo) {
			indexed = indexed[1:]
		}
		fits := slices.DeleteFunc(slices.Clone(indexed), func(c *commit) bool { return len(w.omissions(c, last).unexcused) > 0 })
		if len(fits) == 0 {
			c := indexed[0]
			w.broke(RuleComplete, "after %d pages, the last with the reasons %v, it lacks %q of %s at %s, and none of %d later commits explains that",
				len(w.pages), last.Reasons, w.omissions(c, last).unexcused, repo.names(w.whole), c.id, len(indexed)-1)
			continue
		}
		fitting[repo] = fits
		if len(fits) == 1 {
			maps.Copy(silent, w.omissions(fits[0], last).shards)
		}
	}
	// Each page may have missed other shards, and a later one needn't count them again.
	counted := 0
	for _, p := range w.pages {
		counted += p.Answer.Shards.Missing
	}
	if len(silent) > counted {
		w.broke(RuleComplete, "it counts %d missing shards, and lacks files from %v", counted, slices.Sorted(maps.Keys(silent)))
	}
	return fitting
}

// owesAllOf reports a repository whose matches no change of access excuses. One that was in an export
// at its start is owed whole, unless that says access_lost. A search owes it only to a caller who has it back.
func (w *walk) owesAllOf(repo *repository) bool {
	last := w.pages[len(w.pages)-1]
	switch {
	case w.damaged[repo]:
		return false
	case w.canRead(w.User, repo, w.whole) == certain:
		return true
	case !w.TellsOfLosses, last.Answer.Has(contract.ReasonAccessLost):
		return false
	}
	wasIn := w.canRead(w.User, repo, w.first) == certain
	if w.Export {
		return wasIn || w.hasShown(repo)
	}
	return wasIn && w.canRead(w.User, repo, last.window) == certain
}

func (w *walk) hasShown(repo *repository) bool {
	for at := range w.places {
		if at.repo == repo {
			return true
		}
	}
	return false
}

type omissions struct {
	unexcused []string     // paths
	shards    map[int]bool // that must have been missing
}

// omissions finds the matches at a commit that the walk didn't return.
func (w *walk) omissions(c *commit, last *contract.Page) omissions {
	found, variants := omissions{shards: map[int]bool{}}, w.variants(c)
	for path, blob := range c.tree {
		excused, returned := w.blobs[blob]
		switch {
		case w.places[place{c.repo, path}] || excused:
		case !returned && last.Has(contract.ReasonLimit) && !w.isPassed(c.dates[path]):
		case w.matches(c, variants, path) != certain:
		case last.Has(contract.ReasonMissing) && slices.Contains(w.Spread, blob):
		// An export may lose a shard between two of a blob's locations.
		case (!returned || w.Export) && last.Has(contract.ReasonMissing):
			found.shards[shardOf(blob, w.firstShards, last.Shards.Total)] = true
		default:
			found.unexcused = append(found.unexcused, path)
		}
	}
	return found
}

// shardOf is the one thing that the checker knows of the design: shards divide the last 32 bits of
// a blob's id into equal ranges at first, and become more by halving those in order.
func shardOf(blob string, first, shards int) int {
	low, _ := strconv.ParseUint(blob[max(0, len(blob)-8):], 16, 32)
	equal := max(1, first)
	for 2*equal <= shards {
		equal *= 2
	}
	whole := int(low * uint64(equal) >> 32)
	if halved := shards - equal; whole < halved {
		return equal + int(low*uint64(2*equal)>>32)
	}
	return whole
}

// namedCommit checks that commits covers a readable repository that the query names, or those of its refs that it selects.
func (w *walk) namedCommit(repo *repository, indexed []*commit) {
	if w.Export || hasCommit(indexed, "") {
		return
	}
	for _, name := range w.Query.Root.NamedRepos() {
		name = strings.ToLower(name) + repo.suffix
		isSelected := w.admitsAs(name, indexed) == certain || repo.parent == nil && !w.Query.Root.HasRefs()
		if isSelected && repo.named(name, w.first) == certain && w.pages[0].Answer.Commits[name] == "" {
			w.broke(RuleForm, "commits lacks %s, which the query names", name)
		}
	}
}
