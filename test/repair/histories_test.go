//go:build linux && stress

package repair

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

var histories = flag.Uint64("histories", 4, "how many seeded histories of losses to run")

// Disks are lost for good here, but objects only for a while. So the store has a good copy of
// everything, and in the end every repository must be whole, unless Spur itself has deleted that copy.
func TestNoHistoryOfLostDisksAndAbsentObjectsLosesAFile(t *testing.T) {
	t.Parallel()
	for seed := range *histories {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			h := &lossHistory{cluster: start(t, 1, 1+random.IntN(2), often), Rand: random, want: world{}, commits: map[string]string{}}
			h.pushSome(10)
			for range 3 {
				h.passFloor()
				h.pushSome(3)
				h.outage()
				h.pushSome(4)
				h.passFloor()
				h.returnObjects(0.3)
			}
			h.passFloor()
			h.returnObjects(1)
			h.restart(harness.Gateway, harness.Shard) // By now they try only rarely.
			h.requireHealed(h.want)
			h.awaitOnlyLiveContent()
		})
	}
}

type lossHistory struct {
	*cluster
	*rand.Rand
	want    world
	commits map[string]string
	// serial makes names and content that are new.
	serial int
	// absent brings back each object that is hidden.
	absent []func()
}

func (h *lossHistory) next() string {
	h.serial++
	return strconv.Itoa(h.serial)
}

func (h *lossHistory) anyRepo() string { return fmt.Sprint("o/r", h.IntN(6)) }

// outage has pushes that no shard reads, hides some objects of each kind, and replaces some disks. It returns once every shard answers.
func (h *lossHistory) outage() {
	h.kill(harness.Shard)
	h.pushSome(h.IntN(3))
	for _, path := range slices.Concat(h.someObjects("bundle"), h.someObjects("part1")) {
		h.absent = append(h.absent, h.hide(path))
	}
	bringBackTrees := h.hide(h.someObjects("tree")...)
	for _, process := range h.Members(harness.Shard) {
		if h.IntN(5) > 0 {
			h.remove(process.Dir)
		}
	}
	h.restart(harness.Gateway)
	h.StartAll()
	h.t.Logf("%d objects are absent, and %v damaged", len(h.absent), h.search(h.admin, "content:needle").Damaged)
	bringBackTrees() // Pushes of changes need them.
}

// someObjects draws from a source of its own, so that how many there are changes no later choice.
func (h *lossHistory) someObjects(kind string) []string {
	share, own := []float64{0, 0.4, 0.7, 1}[h.IntN(4)], rand.New(rand.NewPCG(h.Uint64(), 0))
	return slices.DeleteFunc(h.objects(kind), func(string) bool { return own.Float64() >= share })
}

func (h *lossHistory) returnObjects(share float64) {
	rand.New(rand.NewPCG(h.Uint64(), 0)).Shuffle(len(h.absent), func(i, j int) { h.absent[i], h.absent[j] = h.absent[j], h.absent[i] })
	count := int(share * float64(len(h.absent)))
	for _, bringBack := range h.absent[:count] {
		bringBack()
	}
	h.absent = h.absent[count:]
}

// pushSome sends pushes that each add a file, and may remove one and copy one from any repository.
func (h *lossHistory) pushSome(pushes int) {
	for range pushes {
		repo := h.anyRepo()
		changes := files("new"+h.next(), 1, h.Uint32N(shards))
		after := slices.Concat(h.want[repo], changes)
		if old := h.want[repo]; len(old) > 0 && h.IntN(3) > 0 {
			i := h.IntN(len(old))
			changes = append(changes, contract.File{Path: old[i].Path, Delete: true})
			after = slices.Delete(after, i, i+1)
		}
		var copies []contract.File
		if source := h.want[h.anyRepo()]; len(source) > 0 {
			copies = []contract.File{{Path: "copy" + h.next() + ".txt", Content: source[h.IntN(len(source))].Content}}
		}
		h.pushWithCopies(repo, changes, copies)
		h.want[repo] = slices.Concat(after, copies)
	}
}

// pushWithCopies names the copies by their ids, and sends their content only if the cluster asks for it.
func (h *lossHistory) pushWithCopies(repo string, changes, copies []contract.File) {
	push := contract.Push{Repo: repo, Commit: h.next(), Full: true, Files: slices.Clone(changes)}
	if base, ok := h.commits[repo]; ok {
		push.Base, push.Full = &base, false
	}
	for _, file := range copies {
		push.Files = append(push.Files, contract.File{Path: file.Path, Blob: contract.BlobID(file.Content), Date: file.Date})
	}
	h.Await("a push to be acknowledged", func(ctx context.Context) error {
		_, err := h.admin.Push(ctx, push)
		if contract.StatusOf(err) == http.StatusUnprocessableEntity {
			push.Files = slices.Concat(changes, copies)
		}
		return err
	})
	h.commits[repo] = push.Commit
}

// awaitOnlyLiveContent shows that shards delete again once they are healed.
func (h *lossHistory) awaitOnlyLiveContent() {
	live := map[string]bool{}
	for _, list := range h.want {
		for _, file := range list {
			live[file.Content] = true
		}
	}
	admin, err := client.New(client.Config{Server: h.admin.URL, Token: h.AdminToken})
	require.NoError(h.t, err)
	h.Await("deleted content to leave the shards", func(ctx context.Context) error {
		status, err := admin.Status(ctx)
		if err == nil && int(status.Blobs) != len(live) {
			err = fmt.Errorf("they have %d blobs, and %d are live", status.Blobs, len(live))
		}
		return err
	})
}
