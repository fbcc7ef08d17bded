package state

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func setTopics(name string, topics ...string) *wire.Command {
	return changeRepo(&wire.SetRepo{Name: name, Topics: &wire.Topics{Names: topics}})
}

func renamed(name, to string) *wire.Command {
	return changeRepo(&wire.SetRepo{Name: name, NewName: &to})
}

// withGroups returns a history in which ann reads all but acme/pay-secret and hidden/pay-api.
func withGroups(t testing.TB) *history {
	h := newHistory(t)
	h.write(&wire.Batch{}, setPublic("acme/pay-api"), setReaders("acme/Pay-Web", "user:ann"), setReaders("acme/pay-secret", "user:bob"),
		setPublic("acme/pay"), setReaders("acme/platform/ci/runner", "user:ann", "user:bob"), setPublic("acme/platformer"),
		setPublic("other/pay-api"), setReaders("hidden/pay-api", "user:bob"))
	h.write(&wire.Batch{}, setTopics("acme/pay-api", "go", "payments"), setTopics("acme/pay-web", "payments"), setTopics("acme/pay-secret", "payments", "secret"),
		setTopics("other/pay-api", "go"), setTopics("hidden/pay-api", "go"))
	return h
}

func (h *history) beginAs(req *wire.BeginRequest, at time.Time) (resp *wire.BeginResponse, err error) {
	q, err := query.Parse(req.Query)
	require.NoError(h.t, err)
	err = h.Read(func(v *View) error {
		resp, err = v.Search.Begin(req, q, at)
		return err
	})
	return resp, err
}

// groupsIn names the members of each of a view's groups.
func (h *history) groupsIn(view *wire.View) string {
	var groups []string
	for _, members := range view.Groups {
		groups = append(groups, h.namesIn(members, view.ContentEpoch))
	}
	return strings.Join(groups, " | ")
}

func TestWhatGroupsSelect(t *testing.T) {
	h := withGroups(t)
	for text, want := range map[string]string{
		"repo:acme/pay-*":                      "acme/Pay-Web acme/pay-api",
		"repo:ACME/PAY*":                       "acme/Pay-Web acme/pay acme/pay-api",
		"repo:acme/{pay,pay-web,pay-secret}":   "acme/Pay-Web acme/pay",
		"repo:acme/pay-???":                    "acme/Pay-Web acme/pay-api",
		"repo:*/pay-api":                       "acme/pay-api other/pay-api",
		"repo:{oth*,acme/*runner}":             "acme/platform/ci/runner other/pay-api",
		"org:acme/platform":                    "acme/platform/ci/runner",
		"org:acme/platform/ci/runner":          "",
		"org:acme/*":                           "",
		"topic:payments":                       "acme/Pay-Web acme/pay-api",
		"topic:pay":                            "",
		"topic:secret":                         "",
		"-topic:GO":                            "acme/pay-api other/pay-api",
		"topic:go org:other":                   "other/pay-api",
		"topic:go -org:other":                  "acme/pay-api other/pay-api",
		"topic:payments repo:acme/pay-w*":      "acme/Pay-Web | acme/Pay-Web",
		"topic:payments OR repo:acme/platfor*": "acme/Pay-Web acme/pay-api | acme/platform/ci/runner acme/platformer",
	} {
		begun := h.begin("ann", text, 0)
		require.Equal(t, want, h.groupsIn(begun.View), text)
		require.Equal(t, want == "", len(begun.Absent) > 0, text)
	}
	begun, err := h.search(&wire.Credentials{Admin: true}, "topic:go OR repo:acme/pay-s*", dawn)
	require.NoError(t, err)
	require.Equal(t, "acme/pay-api hidden/pay-api other/pay-api | acme/pay-secret", h.groupsIn(begun.View))
	require.Equal(t, "acme/pay-api", h.groupsIn(h.begin("", "topic:payments", 0).View))
	require.Empty(t, h.begin("ann", `repo:"acme/pay-*" org:acme`, 0).View.Groups)
}

// The model is the repositories' own rows, at every epoch so far.
func TestGroupsAreThoseOfTheSnapshotThroughRandomChanges(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	rng := rand.New(rand.NewPCG(seed, 0))
	h := newHistory(t)
	anyName := func() string { return fmt.Sprint([]string{"a/x", "a/y", "a/g/", "ab/x"}[rng.IntN(4)], rng.IntN(3)) }
	type state struct {
		epoch uint64
		repos []*wire.Repo
	}
	var past []state
	for range 60 {
		topics := &wire.Topics{Names: []string{"t", "t2", "u"}[rng.IntN(2) : 1+rng.IntN(3)]}
		settings := &wire.SetRepo{Name: anyName(), Create: true, Public: new(rng.IntN(3) == 0), Readers: &wire.Readers{Principals: []string{fmt.Sprint("user:u", rng.IntN(2))}}}
		switch rng.IntN(4) {
		case 0:
			settings.NewName = new(anyName())
		case 1, 2:
			settings.Topics = topics
		}
		changes := []*wire.Command{changeRepo(settings), changeRepo(settings), changeRepo(settings), setTopics(anyName(), topics.Names...), deleteName(anyName())}
		h.resultOf(changes[rng.IntN(len(changes))]) // It may be refused.
		h.write(&wire.Batch{})
		now := state{epoch: h.Meta().Epoch}
		h.view(func(v *View) {
			for _, repo := range v.Repos.Between(0, h.Meta().LastRepo, rows.Now) {
				if repo != nil {
					now.repos = append(now.repos, repo)
				}
			}
		})
		past = append(past, now)
	}
	for text, selects := range map[string]func(*wire.Repo) bool{
		"repo:a/x*":     func(r *wire.Repo) bool { return strings.HasPrefix(r.Name, "a/x") },
		"repo:*1":       func(r *wire.Repo) bool { return strings.HasSuffix(r.Name, "1") },
		"org:a/g":       func(r *wire.Repo) bool { return strings.HasPrefix(r.Name, "a/g/") },
		"topic:t":       func(r *wire.Repo) bool { return slices.Contains(r.Topics, "t") },
		"topic:u org:a": func(r *wire.Repo) bool { return slices.Contains(r.Topics, "u") && strings.HasPrefix(r.Name, "a/") },
	} {
		for _, then := range past {
			for _, who := range []*wire.Credentials{{}, {User: "u0"}, {Admin: true}} {
				var want []string
				for _, repo := range then.repos {
					if selects(repo) && (who.Admin || repo.Public || slices.Contains(repo.Readers, "user:"+who.User)) {
						want = append(want, repo.Name)
					}
				}
				slices.Sort(want)
				begun, err := h.beginAs(&wire.BeginRequest{Credentials: who, Query: text, Snapshot: then.epoch}, dawn)
				require.NoError(t, err)
				require.Equal(t, strings.Join(want, " "), h.groupsIn(begun.View), "%s at %d for %v", text, then.epoch, who)
			}
		}
	}
	for _, repo := range past[len(past)-1].repos {
		h.write(&wire.Batch{}, deleteName(repo.Name))
	}
	h.forgetThePast()
	require.Zero(t, h.rowsIn(rows.TableTopic))
}

func TestANewQueryAtASnapshotIsRefusedOnlyIfARenameHasChangedItsGroup(t *testing.T) {
	h := withGroups(t)
	first := h.Meta().Epoch
	h.write(&wire.Batch{}, renamed("acme/pay-api", "acme/pay-api2"), renamed("acme/platformer", "acme/platform/game"),
		renamed("acme/pay-secret", "acme/secret"), setPublic("acme/pay-web"), setPublic("acme/pay-new"), setTopics("acme/pay", "go"))
	for text, isRefused := range map[string]bool{"repo:acme/pay-*": false, "topic:go": false, "repo:acme/*api": true, "org:acme/platform": true} {
		_, err := h.beginAs(&wire.BeginRequest{Credentials: &wire.Credentials{User: "ann"}, Query: text, Snapshot: first, NewQuery: true}, dawn)
		require.Equal(t, isRefused, api.HasCode(err, api.CodeSnapshotExpired), "%s: %v", text, err)
	}
}

func TestALostRepositoryStillRanksInItsGroupButLooksAbsent(t *testing.T) {
	h := withGroups(t)
	first := h.Meta().Epoch
	h.write(&wire.Batch{}, setReaders("acme/pay-web"))
	begun := h.begin("ann", "repo:acme/pay-w*", first)
	require.Equal(t, "acme/Pay-Web", h.groupsIn(begun.View))
	require.Equal(t, []uint32{0}, begun.Absent)
}

func TestGroupsNarrowLagDamageShardsAndLists(t *testing.T) {
	h := withGroups(t)
	for shard, name := range []string{"acme/pay-api", "acme/pay-web", "acme/pay-secret", "acme/platform/ci/runner"} {
		h.publish(h.push(name, "c1", uint32(shard)))
		h.push(name, "c2", uint32(shard))
	}
	snapshot := h.Meta().Epoch
	h.write(&wire.Batch{LostPushes: []*wire.LostPush{{Seq: 1, Repo: h.repo("acme/pay-api").Id}}}, setReaders("acme/pay-new", "user:ann", "user:carl"), setTopics("acme/pay-new", "new"))
	h.pushPending("acme/pay-new", "c1")
	for text, want := range map[string]string{
		"repo:acme/pay-*":         "lag [acme/Pay-Web acme/pay-new], damage [acme/pay-api], shards [0 1], 1 lists",
		"topic:new":               "lag [acme/pay-new], damage [], shards [], 0 lists",
		"org:acme/platform":       "lag [acme/platform/ci/runner], damage [], shards [3], 1 lists",
		"-topic:payments":         "lag [acme/pay-new acme/platform/ci/runner], damage [], shards [], 3 lists",
		"topic:payments ref:HEAD": "lag [acme/Pay-Web], damage [acme/pay-api], shards [0 1], 1 lists",
	} {
		begun, err := h.beginAs(&wire.BeginRequest{Credentials: &wire.Credentials{User: "ann"}, Query: text, Snapshot: snapshot}, dawn.Add(time.Minute))
		require.NoError(t, err)
		var behind []string
		for _, repo := range begun.Lag.Behind {
			if repo.Repo != "acme/pay-api" { // Its damage has dropped what was pending.
				behind = append(behind, repo.Repo)
			}
		}
		slices.Sort(behind)
		lists, err := wire.DecodeBitmap(begun.View.Ranker.Lists)
		require.NoError(t, err)
		require.Equal(t, want, fmt.Sprintf("lag %v, damage %v, shards %v, %d lists", behind, begun.Damaged, begun.Shards, lists.GetCardinality()), text)
		require.Empty(t, begun.Absent, text)
	}
}

func TestGroupsSelectTheirRepositoriesRefs(t *testing.T) {
	h := withRefs(t)
	h.write(&wire.Batch{}, setPublic("o/plain"), setTopics("o/r", "go"))
	h.index(&wire.Commit{Id: "c1", Branch: "main"}, "o/plain")
	h.index(&wire.Commit{Id: "c1"}, "o/plain:refs/tags/v1")
	for text, want := range map[string]string{
		"ref:* topic:go": "o/r o/r:heads/dev o/r:tags/v1", "ref:v1 -topic:go": "o/plain:tags/v1", "ref:main repo:o/p*": "o/plain", "ref:HEAD -topic:go": "+",
	} {
		require.Equal(t, want, h.selected("ann", text, 0), text)
	}
}

func TestUnreadableNamesAndTopicsChangeNoAnswerAndNoCharge(t *testing.T) {
	h := withGroups(t)
	answers := func() (all []string) {
		for _, text := range []string{"repo:acme/pay-*", "repo:*", "repo:none/*", "repo:{none,hidden}/*", "topic:payments", "topic:new org:none", "org:acme/new", "-topic:new"} {
			begun := h.begin("ann", text, 0)
			all = append(all, fmt.Sprint(text, begun.View.Groups, begun.RefsUs, begun.Absent, begun.Scoped, begun.Shards))
		}
		return all
	}
	before := answers()
	for i := range 50 {
		for _, start := range []string{"acme/pay-", "acme/new/", "none/"} {
			name := fmt.Sprint(start, i)
			h.write(&wire.Batch{}, setPublic(name), setTopics(name, "new", "payments"))
			h.write(&wire.Batch{}, changeRepo(&wire.SetRepo{Name: name, Public: new(false), Readers: &wire.Readers{Principals: []string{fmt.Sprint("user:u", i)}}}))
		}
	}
	require.Equal(t, before, answers())
}

func TestTopicsChangeNoWord(t *testing.T) {
	h := withGroups(t)
	h.index(&wire.Commit{Id: "c1", Files: 1 << 30}, "acme/pay-api")
	h.write(&wire.Batch{}, setTopics("acme/pay-api", "other"))
	require.Empty(t, h.lastChanges())
	require.Empty(t, h.refilingRepos())
}

func TestAnEntryOfFormat6SetsNoTopics(t *testing.T) {
	h := replayFixture(t, fixtures[audiences.TopicsFormat-2])
	commands := []*wire.Command{setPublic("six/r"), setTopics("six/r", "go")}
	for i, cmd := range commands {
		cmd.Id = fmt.Append(nil, "six", i)
	}
	h.apply(h.Position().Next(encoded(&wire.Batch{Format: h.Meta().Format, TimeMs: dawn.UnixMilli(), Commands: commands})))
	require.Empty(t, h.repo("six/r").Topics, "its release folded the same entry")
	const text = "topic:go OR repo:six/?"
	h.write(&wire.Batch{})
	require.Equal(t, " | six/r", h.groupsIn(h.begin("", text, 0).View))
}

// companyOf returns a catalog of one owner, acme, in which each team has 1,000 repositories, and a topic. Three in ten are private,
// under one of 5,000 reader lists. The user "few" is in 50 of those, and "all" in all. One in 199 has a list of its own instead,
// and the user "each" is in those.
func companyOf(t testing.TB, size uint32) *history {
	const lists = 5000
	dir := t.TempDir()
	s, err := Open(vfs.Default, dir)
	require.NoError(t, err)
	first := &history{State: s, t: t}
	first.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 16, Replicas: 1}})
	w := &sheet{}
	w.set(rows.In(rows.TableOwner).Text("acme"), rows.IDBytes(1))
	for id := uint32(1); id <= lists+size/199; id++ {
		list := &wire.ReaderList{Owner: 1, Principals: []string{"user:all", fmt.Sprint("user:u", id)}}
		if id > lists {
			list.Principals = []string{"user:each"}
		} else if id%100 == 0 {
			list.Principals[1] = "user:few"
		}
		w.set(rows.In(rows.TableList).ID(id), encoded(list))
		for _, principal := range list.Principals {
			w.set(rows.In(rows.TableListsOf).Text(principal).ID(id), nil)
		}
	}
	for id := uint32(1); id <= size; id++ {
		hash, word := sha256.Sum256(rows.IDBytes(id)), access.Public(1, 0)
		if rows.ReadID(hash[:])%10 < 3 {
			word = access.Private(1 + rows.ReadID(hash[4:])%lists)
		}
		if id%199 == 0 {
			word = access.Private(lists + id/199)
		}
		team := fmt.Sprintf("team%03d", id%(size/1000))
		name := repos.NameKey(fmt.Sprintf("acme/%s-%x", team, hash[8:14]))
		w.set(rows.In(rows.TableWord).ID(id), rows.IDBytes(uint32(word)))
		for _, k := range []rows.Key{name, audiences.ListedKey(word.List(), name), audiences.TopicKey(word.List(), team, name), audiences.TopicKey(audiences.AdminsList, team, name)} {
			w.version(k, rows.IDBytes(id))
		}
	}
	require.NoError(t, w.ingest(s, filepath.Join(t.TempDir(), "sheet")))
	meta := proto.CloneOf(s.Meta())
	meta.LastRepo, meta.Repos, meta.LastOwner, meta.LastList = size, uint64(size), 1, lists+size/199
	require.NoError(t, s.db.Set(metaKey, encoded(meta), nil))
	require.NoError(t, s.Close())
	return openAt(t, dir)
}

func TestOnlyReadableRepositoriesCountTowardsTheLimit(t *testing.T) {
	tier.Integration(t)
	h := companyOf(t, api.MaxReposInGroups+1000)
	for _, c := range []struct{ user, text, refusal string }{
		{"all", "repo:acme/*", api.CodeTooManyRepos}, {"all", "repo:acme/team0* OR topic:team100", api.CodeTooManyRepos},
		{"all", "repo:acme/team0* OR topic:team099", ""}, {"all", "repo:* org:acme/none", ""}, {"all", "org:acme", ""}, {"few", "repo:acme/*", ""},
		{"all", "repo:" + strings.Repeat("*x", query.MaxWildcards), api.CodeTooBroad},
	} {
		_, err := h.search(&wire.Credentials{User: c.user}, c.text, dawn)
		require.True(t, c.refusal == "" && err == nil || api.HasCode(err, c.refusal), "%s: %v", c.text, err)
	}
}

func TestABriefBeginGivesUpWhatALongOneAnswers(t *testing.T) {
	tier.Integration(t)
	h := companyOf(t, 100_000)
	begin := func(text string, effort wire.BeginRequest_Effort) error {
		q, err := query.Parse(text)
		require.NoError(t, err)
		return h.Read(func(v *View) error {
			_, err := v.Search.Begin(&wire.BeginRequest{Credentials: &wire.Credentials{User: "few"}, Query: text, Effort: effort}, q, dawn)
			return err
		})
	}
	require.NoError(t, begin("repo:acme/team001-*", wire.BeginRequest_BRIEF))
	require.True(t, api.HasCode(begin("repo:acme/*-00*", wire.BeginRequest_BRIEF), api.CodeTooBroad))
	require.NoError(t, begin("repo:acme/*-00*", wire.BeginRequest_LONG))
}

// BenchmarkBeginWithGroups also reports what each Begin is charged, and how many repositories it selects.
func BenchmarkBeginWithGroups(b *testing.B) {
	h := companyOf(b, 1_000_000)
	for _, who := range []*wire.Credentials{{User: "few"}, {User: "each"}, {User: "all"}, {Admin: true}} {
		for _, text := range []string{"needle", "repo:acme/team%03d-*", "topic:team%03d", "repo:acme/team%03d-* ref:HEAD", "repo:acme/team00*", "repo:*-00000*"} {
			b.Run(who.User+"/"+strings.ReplaceAll(text, "%03d", "N"), func(b *testing.B) {
				var begun *wire.BeginResponse
				for b.Loop() {
					begun, _ = h.search(who, strings.ReplaceAll(text, "%03d", fmt.Sprintf("%03d", rand.IntN(1000))), dawn)
				}
				selected := roaring.New()
				for _, members := range begun.GetView().GetGroups() {
					require.NoError(b, selected.UnmarshalBinary(members))
				}
				b.ReportMetric(float64(begun.GetRefsUs()), "charged-µs")
				b.ReportMetric(float64(selected.GetCardinality()), "repos")
			})
		}
	}
}
