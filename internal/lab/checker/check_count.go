package checker

import (
	"maps"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// span is the least and the most files that may match.
type span struct{ least, most int }

func (s span) holds(files int) bool { return s.least <= files && files <= s.most }

// count checks a count by repository or by ref. An estimate may be any number, so only its names are checked.
func (w *walk) count(p page) {
	w.snapshot = p.Count.Snapshot
	w.first, w.whole = p.window, p.window
	w.damage(page{Answer: &contract.Page{Coverage: p.Count.Coverage}})
	w.coverage(&p.Count.Coverage)
	visible := map[*repository][]*commit{}
	for _, repo := range w.alive(w.whole) {
		visible[repo] = w.visible(w.User, repo, p.Count.Snapshot, w.first)
	}
	w.lag(&p.Count.Coverage, visible)
	estimated := p.Count.High != nil
	if p.Count.Exact == (estimated || p.Count.Has(contract.ReasonMissing)) {
		w.broke(RuleCount, "exact is %t, with the reasons %v and bounds: %t", p.Count.Exact, p.Count.Reasons, estimated)
	}
	listed, sum := map[*repository]bool{}, 0
	for _, group := range p.Count.Groups {
		// A count by ref lists every selected ref, so it may have other loads' too, without matches.
		if group.Files == 0 && w.Query.Root.HasRefs() && !strings.HasPrefix(group.Name, w.Namespace) {
			continue
		}
		sum += group.Files
		repos := w.mayName(group.Name)
		explained := false
		for _, repo := range repos {
			listed[repo] = true
			explained = explained || w.mayCount(repo, p.Count, group)
		}
		if !estimated && len(repos) > 0 && !explained {
			w.broke(RuleCount, "it counts %d files in %s, which fits none of its commits", group.Files, group.Name)
		}
	}
	if estimated || p.Count.Has("groups") {
		return
	}
	if sum != p.Count.Files {
		w.broke(RuleCount, "its groups add up to %d files, and its total is %d", sum, p.Count.Files)
	}
	for _, repo := range w.alive(w.whole) {
		if !listed[repo] && !w.mayCount(repo, p.Count, contract.Group{}) {
			w.broke(RuleCount, "with the reasons %v it lacks %s", p.Count.Reasons, repo.names(w.whole))
		}
	}
	if w.TellsOfLosses && w.Query.Root.HasRefs() {
		w.namesAllSelected(&p.Count.Coverage, listed)
	}
}

// mayCount reports whether a commit that the repository may be at fits its group, which is zero if it isn't listed.
func (w *walk) mayCount(repo *repository, count *contract.Count, group contract.Group) bool {
	excused := w.canRead(w.User, repo, w.whole) != certain || w.damaged[repo]
	if excused && group.Files == 0 && group.Commit == "" {
		return true
	}
	return slices.ContainsFunc(w.visible(w.User, repo, count.Snapshot, w.first), func(c *commit) bool {
		return (group.Commit == "" || group.Commit == c.id) && w.matching(c, &count.Coverage).holds(group.Files)
	})
}

// matching bounds a commit's matches in an answer, which may lack the shards that have most of them.
func (w *walk) matching(c *commit, answer *contract.Coverage) (files span) {
	variants, byShard := w.variants(c), map[int]int{}
	for path, blob := range c.tree {
		matches := w.matches(c, variants, path)
		mayBeOnAMissingShard := answer.Shards.Missing > 0 && slices.Contains(w.Spread, blob)
		if matches == certain && !mayBeOnAMissingShard {
			byShard[shardOf(blob, w.firstShards, answer.Shards.Total)]++
		}
		if matches != impossible {
			files.most++
		}
	}
	fewestFirst := slices.Sorted(maps.Values(byShard))
	for i, inShard := range fewestFirst {
		if i < len(fewestFirst)-answer.Shards.Missing {
			files.least += inShard
		}
	}
	return files
}
