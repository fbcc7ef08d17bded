package shard

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/wire"
)

// NoContentError says that a push names a blob whose content this replica lacks. It is an
// ErrDamaged, unless an earlier push that brought the content was given up.
type NoContentError struct {
	Seq uint64
	Err error
}

func (e *NoContentError) Error() string { return e.Err.Error() }

func (e *NoContentError) Unwrap() error { return e.Err }

// Files passes each the operations that would add a repository's files on this shard at an epoch.
func (s *Shard) Files(epoch uint64, repo uint32, each func(*wire.Op) error) error {
	return s.state.read(epoch, func(snap snapshot) error {
		for at := range snap.stack.LiveIn(epoch, func(r *locations.Run) locations.Postings { return r.Lists.With(locations.ByRepo, repo) }) {
			id := at.Blob()
			op := &wire.Op{Blob: id[:], Path: slices.Clone(at.Path()), Oversized: at.Flags()&locations.Oversized != 0, Attributes: uint64(at.Attributes())}
			op.Date = uint32(at.Date())
			if err := each(op); err != nil {
				return err
			}
		}
		return nil
	})
}

// Contents is what a folder's manifest says.
type Contents struct {
	Position
	parts []string
}

// Needs reports whether the folder needs a file of this name, besides its manifest.
func (c *Contents) Needs(name string) bool {
	part, _, _ := strings.Cut(name, ".")
	return slices.Contains(c.parts, part)
}

// Inspect reads a folder's manifest, and none of the files that it names.
func Inspect(dir string) (*Contents, error) {
	m, err := newestManifest(disk.Local().Path(dir))
	if err != nil {
		return nil, err
	}
	c := &Contents{Position: m.Position}
	for _, segment := range m.Segments {
		c.parts = append(c.parts, segment.Name)
	}
	for _, run := range m.Runs {
		c.parts = append(c.parts, run.Name)
	}
	return c, nil
}

func newestManifest(dir disk.Path) (*manifest, error) {
	names, err := dir.Disk.List(dir.Name)
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !manifestName.MatchString(name) })
	if len(names) == 0 {
		return nil, dir.Damaged("it has no manifest")
	}
	_, m, err := readManifest(dir.Join(slices.Max(names)))
	return m, err
}

// Loss says which repositories a salvaged shard no longer has.
type Loss struct {
	// Repos had files in a segment that is gone.
	Repos []uint32
	// Locations is set instead if a run is gone. The shard then has none, until a Relocator puts them back.
	Locations bool
	// Content says that a segment is gone.
	Content bool

	donors []string
}

// Salvage opens a folder that has lost files. It takes the content that it can from the segments in the
// folders donors, and drops every location of each repository that still lacks some. The shard then answers for no earlier epoch. It is ErrDamaged if the manifest is lost.
func Salvage(dir string, table *access.Table, donors []string) (*Shard, *Loss, error) {
	if _, err := Inspect(dir); err != nil {
		return nil, nil, err
	}
	loss := &Loss{donors: donors}
	s, err := open(disk.Local().Path(dir), table, loss)
	return s, loss, err
}

// dropWhatIsLost leaves one run in each stack, with only the locations that are live and whole. No trace of
// the others may stay, since a blob that has an event is taken to have its content.
func (s *Shard) dropWhatIsLost(loss *Loss) error {
	return s.state.call(context.Background(), func(ctx context.Context) error {
		s.state.write.Lock()
		defer s.state.write.Unlock()
		var runs []run
		if !loss.Locations && len(s.state.current.runs) > 0 {
			loss.Repos = s.reposWithoutContent()
			c := change{shard: s, state: &s.state, ctx: ctx, step: Step{Position: s.state.progress.Position}}
			defer func() { letGo(c.made) }()
			for _, repo := range loss.Repos {
				if err := c.changeAccess(&wire.AccessChange{Repo: repo}); err != nil {
					return err
				}
			}
			if err := c.seal(); err != nil {
				return err
			}
			for _, stack := range stacksOf(stacked(s.state.current.runs, c.added)) {
				merged, err := s.maker.mergeRuns(ctx, stack, s.state.progress.Epoch, true, false)
				if err != nil {
					return err
				}
				defer merged.letGo()
				if merged.Len() > 0 {
					runs = append(runs, merged)
				}
			}
		}
		s.state.install(s.state.current.contents, runs, func() { s.state.progress.Floor = max(s.state.progress.Floor, s.state.progress.Epoch) })
		return nil
	})
}

// reposWithoutContent is called with write held.
func (s *Shard) reposWithoutContent() []uint32 {
	repos := map[uint32]bool{}
	for at := range s.state.current.stack.LiveIn(latest, everyLocation) {
		if s.state.current.lacksContent(at.Blob(), grammarsOf(at.Language())) {
			repos[at.Repo()] = true
		}
	}
	return slices.Sorted(maps.Keys(repos))
}

func everyLocation(r *locations.Run) locations.Postings {
	return r.Lists.Range(locations.ByRepo, 0, math.MaxUint32)
}

// lacksContent reports whether no segment has a blob, or none has the definitions that some grammars find in it.
func (v *version) lacksContent(id blob.ID, grammars segment.Grammars) bool {
	file := newClassifier(v, id)
	defer file.free()
	file.grammars = grammars
	_, _, stored := v.Find(id)
	return !stored || !v.outdated && file.lacksDefinitions()
}
