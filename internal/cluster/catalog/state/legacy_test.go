package state

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// foldsFile has a line for each seed: digests of the rows that release d26cf91 folded from that seed's
// random log, one for each format. This test wrote it in a checkout of that release. So oldLog must not change.
const foldsFile = "testdata/folds.txt"

var writeFolds = flag.Int("write-folds", 0, "write so many lines of "+foldsFile)

func TestRandomOldLogsFoldAsTheyDid(t *testing.T) {
	if *writeFolds > 0 {
		var lines strings.Builder
		for seed := range *writeFolds {
			fmt.Fprintln(&lines, newOldLog(t, seed).run())
		}
		require.NoError(t, os.WriteFile(foldsFile, []byte(lines.String()), 0o644))
	}
	text, err := os.ReadFile(foldsFile)
	require.NoError(t, err)
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	if !tier.Stress() {
		lines = lines[:16]
	}
	for seed, want := range lines {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			require.Equal(t, want, newOldLog(t, seed).run())
		})
	}
}

// oldLog writes random entries as the earlier releases could have. Few names are used, so that commands often meet, and many are refused.
type oldLog struct {
	*history
	*rand.Rand
	format uint32
	now    time.Time
	serial int
	// floods has it write entries that are large enough to reach the limits on a horizon's step.
	floods bool
}

const oldShards = 3

func newOldLog(t *testing.T, seed int) *oldLog {
	return &oldLog{history: openOn(t, vfs.NewMem(), "db"), Rand: rand.New(rand.NewPCG(uint64(seed), 0)), now: dawn, floods: seed%20 == 19}
}

// run writes some of the old formats, and returns a digest of the rows along the way for each.
func (o *oldLog) run() string {
	var digests []string
	for format := uint32(1); format <= 4; format++ {
		o.format = format
		sum := sha256.New()
		entries := oneOf(o, 0, 1, 40, 80, 80)
		for i := range entries {
			o.writeEntry()
			if i%8 == 0 || i == entries-1 {
				fmt.Fprint(sum, o.dump())
			}
		}
		digests = append(digests, fmt.Sprintf("%.4x", sum.Sum(nil)))
	}
	return strings.Join(digests, " ")
}

func oneOf[T any](o *oldLog, choices ...T) T { return choices[o.IntN(len(choices))] }

// maybe is true one time in so many, from a format on.
func (o *oldLog) maybe(format uint32, times int) bool {
	return o.IntN(times) == 0 && o.format >= format
}

func (o *oldLog) someOf(names ...string) []string {
	return slices.DeleteFunc(names, func(string) bool { return o.IntN(2) == 0 })
}

func (o *oldLog) repoName() string { return oneOf(o, "a/x", "a/x", "a/y", "a/z", "b/x", "c/x") }
func (o *oldLog) users() []string  { return o.someOf("ann", "bob", "cy", "di") }
func (o *oldLog) source() string   { return oneOf(o, "", "here", "here", "there (id 1)") }

// lately returns an epoch that is up to so many entries old.
func (o *oldLog) lately(entries uint64) uint64 {
	epoch := o.Meta().Epoch
	return epoch - min(epoch, o.Uint64N(entries))
}

func (o *oldLog) id() []byte {
	o.serial++
	return fmt.Append(nil, o.serial)
}

func (o *oldLog) object(kind string) string {
	return fmt.Sprintf("example.%s.%d.%016s", kind, o.lately(3), o.id())
}

func (o *oldLog) writeEntry() {
	o.now = o.now.Add(oneOf(o, time.Second, time.Second, 5*time.Hour))
	after := o.Position()
	batch := &wire.Batch{Format: o.format, Leader: oneOf(o, "one", "two"), TimeMs: o.now.UnixMilli()}
	switch {
	case after.Epoch == 0:
		batch.Cluster = &wire.Cluster{Id: "example", Shards: oldShards, Replicas: 1}
	case o.maybe(2, 60):
		batch.Generation = &wire.Generation{After: after.Epoch, Superseded: []*wire.WriterEnd{{Writer: 1, Epoch: after.Epoch}}}
		after = log.Position{Epoch: after.Epoch + 3, Hash: after.Hash}
	default:
		o.view(func(v *View) {
			o.decide(v, batch)
			for range o.IntN(5) {
				batch.Commands = append(batch.Commands, o.commands(v)...)
			}
		})
	}
	if o.floods && o.maybe(1, 50) {
		for range 9000 {
			batch.Commands = append(batch.Commands, o.addToken(o.id()))
		}
	}
	for _, cmd := range batch.Commands {
		cmd.Id = o.id()
		if o.maybe(2, 4) {
			cmd.UnchangedSince = o.lately(5)
		}
		if o.maybe(2, 12) {
			cmd.Precondition = &wire.Precondition{Absent: true}
		}
	}
	_, err := o.Apply(after.Next(encoded(batch)), func(stamp time.Time) time.Time { return stamp })
	require.NoError(o.t, err)
}

// decide fills in what a leader would.
func (o *oldLog) decide(v *View, batch *wire.Batch) {
	batch.Visible, batch.Reindexed, batch.HasKinds = o.lately(2), o.maybe(2, 30), o.maybe(3, 10)
	if o.maybe(1, 2) {
		batch.SnapshotHorizon, batch.ObjectHorizon = o.lately(6), o.lately(15)
	}
	if o.maybe(2, 3) {
		batch.FloorLimit = new(o.lately(20))
	}
	if o.maybe(4, 1) {
		batch.ElapsedUs = uint64(time.Hour.Microseconds())
	}
	for _, repo := range slices.Sorted(maps.Keys(v.Pending())) {
		push := v.Pending()[repo][0].Push
		if o.maybe(1, 4) {
			batch.Publish = append(batch.Publish, push.Seq)
		}
		if o.maybe(2, 40) {
			lost := &wire.LostPush{Seq: push.Seq, Repo: repo}
			if o.maybe(4, 1) && len(push.Bundles) > 0 {
				lost.Bundles = []string{push.Bundles[0].Object}
			}
			batch.LostPushes = append(batch.LostPushes, lost)
		}
	}
	if o.maybe(2, 10) {
		batch.LostShards = []uint32{o.Uint32N(oldShards)}
	}
	if o.maybe(1, 8) {
		batch.Nodes = []*wire.Node{{Name: fmt.Sprint("n", o.IntN(8)), Machine: oneOf(o, "m1", "m2")}}
	}
}

func (o *oldLog) commands(v *View) []*wire.Command {
	cmd := &wire.Command{}
	switch o.IntN(20) {
	case 0, 1, 2, 3:
		cmd.Kind = &wire.Command_SetRepo{SetRepo: o.setRepo()}
	case 4:
		cmd.Kind = &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: o.repoName()}}
	case 5, 6, 7, 8, 9:
		cmd.Kind = &wire.Command_Accept{Accept: o.accept(v)}
	case 10, 11:
		return o.writeTeam()
	case 12:
		cmd = o.addToken(o.id())
	case 13:
		cmd.Kind = &wire.Command_RevokeTokens{RevokeTokens: &wire.RevokeTokens{User: "ann"}}
	case 14, 15, 16, 17:
		cmd.Kind = &wire.Command_CommitCheckpoint{CommitCheckpoint: o.checkpoint(v)}
	case 18:
		cmd.Kind = &wire.Command_Drain{Drain: &wire.Drain{Machine: "m1", Draining: o.maybe(1, 2)}}
	default:
		if !o.maybe(2, 2) {
			return nil
		}
		cmd.Kind = &wire.Command_MarkShardRepos{MarkShardRepos: &wire.MarkShardRepos{Shard: o.Uint32N(oldShards)}}
	}
	return []*wire.Command{cmd}
}

func (o *oldLog) addToken(hash []byte) *wire.Command {
	token := &wire.AddToken{Hash: hash, User: oneOf(o, "ann", "bob"), ExpiresMs: o.now.Add(6 * time.Hour).UnixMilli()}
	return &wire.Command{Kind: &wire.Command_AddToken{AddToken: token}}
}

func (o *oldLog) setRepo() *wire.SetRepo {
	c := &wire.SetRepo{Name: o.repoName(), Create: o.maybe(1, 2), Stars: new(oneOf[uint32](o, 0, 5, 50, 500, 50_000))}
	if o.maybe(1, 2) {
		c.Public = new(o.maybe(1, 3))
	}
	if o.maybe(1, 2) {
		c.Readers = &wire.Readers{Principals: o.someOf("user:ann", "team:t0", "team:t1", "team:t2", "team:t3")}
	}
	if o.maybe(1, 6) {
		c.NewName = new(o.repoName())
	}
	if o.maybe(2, 3) {
		c.Source, c.UnlinkOldSource = new(o.source()), o.maybe(3, 2)
	}
	if o.maybe(2, 3) {
		c.WebUrl = new("https://example.com/{path}")
	}
	return c
}

func (o *oldLog) accept(v *View) *wire.Accept {
	name := o.repoName()
	repo := v.Repos.Named(name)
	last := repo.GetAcknowledged()
	tree := append(slices.Clone(last.GetTree()[:o.IntN(len(last.GetTree())+1)]), &wire.Run{Object: o.object("tree"), Length: 1, ObjectSize: 3})
	c := &wire.Accept{
		Name: name, Repo: repo.GetId(), PushNumber: last.GetNumber(), Commit: &wire.Commit{Id: string(o.id()), Tree: tree},
		Bundles: []*wire.BundleRef{{Object: o.object("bundle")}}, Bytes: 1, Replaces: o.maybe(2, 4),
		Shards: wire.EncodeBitmap(roaring.BitmapOf(o.Uint32N(oldShards), o.Uint32N(oldShards))),
	}
	switch o.IntN(12) {
	case 0:
		c.Name = o.repoName() // It was renamed meanwhile.
	case 1:
		c.Commit.Id, c.Repeat = last.GetId(), o.maybe(4, 2)
		c.PushNumber--
	case 2:
		c.Repo, c.PushNumber = 0, 0
	case 3:
		c.ReuseEpoch = o.lately(8)
	}
	if o.maybe(2, 2) {
		c.Source, c.TakeOver = o.source(), o.maybe(2, 2)
	}
	if o.maybe(3, 4) {
		c.Occupied = c.Shards
	}
	return c
}

func (o *oldLog) writeTeam() []*wire.Command {
	// The later teams are seldom written, so that some keep their first form until format 4.
	team := fmt.Sprint("t", o.IntN(1+o.IntN(8)))
	if o.maybe(2, 3) {
		add := o.users()
		return []*wire.Command{changeTeam(team, add, fold.Without(o.users(), add))}
	}
	set := &wire.SetTeam{Name: team, Members: o.users()}
	commands := []*wire.Command{{Kind: &wire.Command_SetTeam{SetTeam: set}}}
	if !o.maybe(2, 2) {
		return commands
	}
	draft := &wire.DraftTeam{Id: o.id(), Members: o.users()}
	if o.format < 4 {
		set.Drafts = [][]byte{draft.Id}
	} else {
		draft.Team, set.Roster, set.Members = team, string(draft.Id), nil
	}
	if o.maybe(2, 8) {
		return commands // The draft was lost.
	}
	return append([]*wire.Command{{Kind: &wire.Command_DraftTeam{DraftTeam: draft}}}, commands...)
}

func (o *oldLog) checkpoint(v *View) *wire.CommitCheckpoint {
	shard := oneOf[uint32](o, 0, 0, 1, 1, 2)
	c := &wire.Checkpoint{Id: string(o.id()), Epoch: o.lately(3), Files: []*wire.CheckpointFile{{Name: "new", Parts: []string{o.object("part")}}}}
	if kept := v.Checkpoints.Of(&shard); len(kept) > 0 {
		c.Parent = kept[0].Id
		c.Files = append(c.Files, oneOf(o, kept[0].Files...))
	}
	return &wire.CommitCheckpoint{Shard: &shard, Checkpoint: c, Salvaged: o.maybe(2, 4)}
}
