package gitpush

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// Selecting returns the selection of one glob of each kind, or of none for "".
func Selecting(t *testing.T, branches, tags string) (selection Selection) {
	if branches != "" {
		require.NoError(t, selection.AddBranches(branches))
	}
	if tags != "" {
		require.NoError(t, selection.AddTags(tags))
	}
	return selection
}

func TestGlobsSelectWithinTheirKind(t *testing.T) {
	selection := Selecting(t, "{dev,release/*}", "refs/tags/v*")
	for ref, want := range map[string]bool{
		"refs/heads/dev": true, "refs/heads/release/1/x": true, "refs/tags/v1": true,
		"refs/heads/Dev": false, "refs/heads/dev2": false, "refs/heads/v1": false, "refs/tags/dev": false,
		"refs/remotes/origin/dev": false, "refs/original/refs/tags/v1": false, "HEAD": false,
	} {
		require.Equal(t, want, selection.Has(ref), ref)
	}
	for _, bad := range []string{"", "v[0-9]*", `^v\d`, "a b"} {
		require.Error(t, selection.AddTags(bad), bad)
	}
}

func TestPlansForRefs(t *testing.T) {
	const main, dev, tag = "refs/heads/main", "refs/heads/dev", "refs/tags/v1"
	devAt2 := git.Ref{Name: dev, Commit: "2"}
	held := func(ref, commit string) []api.Ref { return []api.Ref{{Ref: ref, AcknowledgedCommit: commit}} }
	long := api.BranchPrefix + strings.Repeat("x", api.MaxRefBytes)
	for name, c := range map[string]struct {
		facts RefFacts
		want  RefPlan
	}{
		"new":          {RefFacts{AtSource: []git.Ref{devAt2}}, RefPlan{Push: []RefUpdate{{Ref: devAt2}}}},
		"unchanged":    {RefFacts{AtSource: []git.Ref{devAt2}, OnServer: held(dev, "2")}, RefPlan{}},
		"moved":        {RefFacts{AtSource: []git.Ref{devAt2}, OnServer: held(dev, "1")}, RefPlan{Push: []RefUpdate{{Ref: devAt2, Base: "1"}}}},
		"lost":         {RefFacts{OnServer: held(dev, "1")}, RefPlan{Delete: []string{dev}}},
		"not selected": {RefFacts{OnServer: held(tag, "1")}, RefPlan{}},
		"the default":  {RefFacts{AtSource: []git.Ref{{Name: main, Commit: "1"}}, OnServer: held(main, "1")}, RefPlan{Delete: []string{main}}},
		"damaged": {
			RefFacts{AtSource: []git.Ref{devAt2}, OnServer: []api.Ref{{Ref: dev, AcknowledgedCommit: "2", Damaged: true}}},
			RefPlan{Push: []RefUpdate{{Ref: devAt2, Base: "2", IsDamaged: true}}},
		},
		"refused": {
			RefFacts{AtSource: []git.Ref{devAt2}, OnServer: held(dev, "1"), Refused: map[git.Ref]string{devAt2: "no"}},
			RefPlan{LeftOut: []LeftOutRef{{dev, "no", true}}},
		},
		"refused, and since pushed by another": {
			RefFacts{AtSource: []git.Ref{devAt2}, OnServer: held(dev, "2"), Refused: map[git.Ref]string{devAt2: "no"}},
			RefPlan{},
		},
		"never in a shallow clone": {RefFacts{OnServer: held(dev, "1"), Unseen: map[string]bool{dev: false}}, RefPlan{LeftOut: []LeftOutRef{{dev, whyUnseen, false}}}},
		"names that the server refuses": {
			RefFacts{AtSource: []git.Ref{{Name: long, Commit: "1"}, {Name: "refs/heads/caf\xe9", Commit: "1"}}},
			RefPlan{LeftOut: []LeftOutRef{{long, whyBadName, false}, {"refs/heads/caf\uFFFD", whyBadName, false}}},
		},
	} {
		c.facts.Selection, c.facts.Default = Selecting(t, "*", ""), main
		require.Equal(t, c.want, c.facts.Plan(), name)
	}
}

func TestAPlanKeepsTheLimitAndSettles(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		facts := RefFacts{Selection: Selecting(t, "*", "v*")}
		onServer := map[string]string{}
		for _, prefix := range []string{"refs/tags/v", "refs/tags/other", "refs/heads/b"} {
			for i := random.IntN(400); i > 0; i-- {
				name := fmt.Sprint(prefix, i)
				if facts.Selection.Has(name) && random.IntN(10) > 0 {
					facts.AtSource = append(facts.AtSource, git.Ref{Name: name, Commit: "1"})
				}
				if len(onServer) < api.MaxRefs && random.IntN(4) == 0 {
					onServer[name] = fmt.Sprint(random.IntN(2))
				}
			}
		}
		list := func() (refs []api.Ref) {
			for name, commit := range onServer {
				refs = append(refs, api.Ref{Ref: name, AcknowledgedCommit: commit})
			}
			return refs
		}
		facts.OnServer = list()
		plan := facts.Plan()
		for _, ref := range plan.Delete {
			require.True(t, facts.Selection.Has(ref), "seed %d", seed)
			delete(onServer, ref)
		}
		for _, update := range plan.Push {
			onServer[update.Name] = update.Commit
		}
		require.LessOrEqual(t, len(onServer), api.MaxRefs, "seed %d", seed)
		require.True(t, len(plan.LeftOut) == 0 || len(onServer) == api.MaxRefs, "seed %d leaves room unused", seed)
		for _, ref := range facts.AtSource {
			isNamed := slices.Contains(plan.LeftOut, LeftOutRef{ref.Name, whyTooMany, false})
			require.NotEqual(t, isNamed, onServer[ref.Name] == ref.Commit, "seed %d: %s must be either indexed or named", seed, ref.Name)
		}
		facts.OnServer = list()
		require.True(t, facts.Plan().IsEmpty(), "seed %d", seed)
	}
}
