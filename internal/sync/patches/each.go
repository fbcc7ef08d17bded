package patches

import (
	"bufio"
	"context"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	// A git process compares a batch of commits. Its cache of unpacked blobs starts empty, so a batch is as large as leaves work for every core.
	leastBatch, mostBatch = 32, 1024
	// mostGits bounds the memory, at some 200 MB each for ordinary files. One reader can't keep up with many more.
	mostGits = 8
)

// comparing has a place for each git that may run, however many histories are pushed at once. None of those waits for its reader.
var comparing = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))

// Visitor is told of each commit, and then of each of its patches. A patch's text is valid during the call.
type Visitor interface {
	Commit(Commit) error
	Patch(Patch) error
}

// batch is some commits, and the file to which git writes their differences.
type batch struct {
	commits []Commit
	output  *os.File
	// merges has what each side merge changed from all of its parents. Those aren't in the file.
	merges map[string][]change
	// done takes git's outcome.
	done chan error
}

// Each visits the commits in order. Several git processes work ahead of it.
func (m *Maker) Each(ctx context.Context, commits []Commit, visitor Visitor) error {
	ctx, stop := context.WithCancel(ctx)
	gits := min(runtime.GOMAXPROCS(0), mostGits)
	batches := make(chan *batch, 2*gits)
	go m.compareAll(ctx, commits, gits, batches)
	reader := &diffReader{Maker: m, visitor: &mergeMarker{Visitor: visitor}, in: bufio.NewReaderSize(nil, 256<<10), plain: map[string]bool{}}
	var err error
	for b := range batches {
		if failure := <-b.done; err == nil {
			err = failure
		}
		if err == nil {
			reader.in.Reset(io.NewSectionReader(b.output, 0, 1<<62))
			err = reader.readBatch(ctx, b)
		}
		if err != nil {
			stop()
		}
		b.output.Close()
	}
	if err == nil {
		err = ctx.Err()
	}
	stop()
	reader.blobs.close()
	return err
}

// compareAll sends each batch as it starts. It closes the channel at the end, or once ctx is done.
func (m *Maker) compareAll(ctx context.Context, commits []Commit, gits int, batches chan<- *batch) {
	defer close(batches)
	var running errgroup.Group
	running.SetLimit(gits)
	for some := range slices.Chunk(commits, min(max(leastBatch, len(commits)/(8*gits)), mostBatch)) {
		if ctx.Err() != nil {
			return
		}
		b := &batch{commits: some, done: make(chan error, 1)}
		running.Go(func() error {
			b.done <- m.compare(ctx, b)
			return nil
		})
		batches <- b
	}
}

func (m *Maker) compare(ctx context.Context, b *batch) (err error) {
	if err := comparing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer comparing.Release(1)
	b.output, err = m.TempFile()
	if err != nil {
		return err
	}
	b.merges, err = m.listMerged(ctx, b.commits)
	if err != nil {
		return err
	}
	var input strings.Builder
	for _, c := range b.commits {
		if !c.isSideMerge() {
			input.WriteString(strings.TrimSpace(c.ID+" "+c.Parent) + "\n")
		}
	}
	cmd := m.diff(ctx, "diff-tree", "--stdin", "-r", "-z", "--raw", "--no-abbrev", "--root", "--always", "--ignore-submodules=none")
	cmd.Stdin, cmd.Stdout = strings.NewReader(input.String()), b.output
	if err := cmd.Start(); err != nil {
		return err
	}
	if err := cmd.Wait(); err != nil {
		return m.explain(ctx, err)
	}
	return nil
}
