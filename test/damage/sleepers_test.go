//go:build linux && stress

package damage

import (
	"context"
	"fmt"
	"maps"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

const sleeperCount, sleeperFiles = 4, 30

// sleeper is a repository that gets one push before each volley. The checker's load replaces a tree
// before anyone meets its damage. A sleeper's stays in use, and the next push is compared with it.
type sleeper struct {
	name   string
	pushes int
	blobs  map[string]string // by path
}

func newSleepers() (sleepers []*sleeper) {
	for i := range sleeperCount {
		sleepers = append(sleepers, &sleeper{name: fmt.Sprint("sleeper/r", i), blobs: map[string]string{}})
	}
	return sleepers
}

// wake pushes a change, and requires that the tree and the index then both hold what they should.
func (c *campaign) wake(s *sleeper) {
	push := contract.Push{Repo: s.name, Commit: fmt.Sprint(s.pushes + 1), Base: new(""), Wait: true}
	changed := sleeperFiles
	if s.pushes > 0 {
		*push.Base, changed = fmt.Sprint(s.pushes), 3
	}
	for _, i := range c.random.Perm(sleeperFiles)[:changed] {
		file := contract.File{Path: fmt.Sprint("f", i), Content: fmt.Sprintf("file %d of %s at %s\n", i, s.name, push.Commit)}
		push.Files = append(push.Files, file)
		s.blobs[file.Path] = contract.BlobID(file.Content)
	}
	s.pushes++
	c.Await("a push to "+s.name, func(ctx context.Context) error {
		err := s.pushAndRead(ctx, c.admin, push)
		require.NotErrorIs(c, err, errWrong)
		return err
	})
}

func (s *sleeper) pushAndRead(ctx context.Context, admin *contract.Client, push contract.Push) error {
	if _, err := admin.Push(ctx, push); err != nil {
		return excusable(err, "a push")
	}
	tree, err := admin.Tree(ctx, s.name, "")
	if err != nil {
		return excusable(err, "its tree")
	}
	export, err := admin.Export(ctx, "repo:"+s.name)
	if err != nil {
		return excusable(err, "an export")
	}
	if tree.Commit != push.Commit || export.Closing.Has(contract.ReasonMissing) {
		return fmt.Errorf("its tree is at %q, and an export has %+v", tree.Commit, export.Closing)
	}
	listed, found := map[string]string{}, map[string]string{}
	for _, entry := range tree.Entries {
		listed[entry.Name] = entry.Blob
	}
	for _, file := range export.Files {
		found[file.Path] = file.Blob
	}
	if !maps.Equal(listed, s.blobs) || !maps.Equal(found, s.blobs) || len(export.Files) != sleeperFiles {
		return wrong("%s holds %v, but its tree has %v, and an export %v", s.name, s.blobs, listed, export.Files)
	}
	return nil
}
