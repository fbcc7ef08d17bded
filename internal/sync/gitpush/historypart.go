package gitpush

import (
	"iter"
	"os"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/sync/patches"
)

// A part is sent once it has partLines or partBytes, and ends with a mainline commit. That is far below a push's limits, so one large
// merge still fits. It also bounds the memory and the disk, and what a failure or a new commit makes the pusher do again.
var partLines, partBytes = 50_000, int64(128 << 20)

// maxPatchPath leaves the server room to store a patch's commit with its path.
const maxPatchPath = 3900

// historyPart gathers the lines of one push to a history. The patches wait on disk, since the header must count them, and a retry sends them again.
type historyPart struct {
	spool *os.File
	send  func(*historyPart) error
	// marksMerged is false until the cluster's upgrade is finished, since release 0.7 refuses api.PushLine's Merged.
	marksMerged bool

	entries []historyEntry
	size    int64
	// last is the newest commit, if that is on the mainline.
	last    string
	leftOut int
}

// historyEntry is a commit, or else a patch with its place in the spool.
type historyEntry struct {
	commit *patches.Commit
	file
	offset   int64
	size     int
	isMerged bool
	except   [][2]int32
}

func (p *historyPart) Commit(commit patches.Commit) error {
	if p.last != "" && (len(p.entries) >= partLines || p.size >= partBytes) {
		if err := p.send(p); err != nil {
			return err
		}
		*p = historyPart{spool: p.spool, send: p.send, marksMerged: p.marksMerged}
	}
	p.entries, p.last = append(p.entries, historyEntry{commit: &commit}), commit.ID
	if commit.IsSide {
		p.last = ""
	}
	return nil
}

func (p *historyPart) Patch(patch patches.Patch) error {
	// No branch could have such a path. But an old commit can't be mended, so it mustn't keep the rest out.
	isOdd := func(part string) bool { return part == "" || part == "." || part == ".." }
	if len(patch.Path) > maxPatchPath || slices.ContainsFunc(strings.Split(patch.Path, "/"), isOdd) {
		p.leftOut++
		return nil
	}
	entry := historyEntry{file: file{path: patch.Path, kind: oversized}, offset: p.size, size: len(patch.Text)}
	if p.marksMerged {
		entry.isMerged, entry.except = patch.IsMerged, patch.Except
	}
	if patch.Text != nil {
		id, err := blob.Hash(patch.Text)
		if err != nil {
			return err
		}
		entry.kind, entry.id = regular, id
	}
	p.entries, p.size = append(p.entries, entry), p.size+int64(entry.size)
	_, err := p.spool.WriteAt(patch.Text, entry.offset)
	return err
}

func (p *historyPart) files(yield func(file, error) bool) {
	for _, entry := range p.entries {
		if entry.commit == nil && !yield(entry.file, nil) {
			return
		}
	}
}

// lines counts the patches in sent.
func (p *historyPart) lines(held idSet, sent *Result) iter.Seq2[api.PushLine, error] {
	return func(yield func(api.PushLine, error) bool) {
		*sent = Result{}
		isWanted := firstSight(held)
		var buffer []byte
		mayBeOld := false
		for _, entry := range p.entries {
			if entry.commit != nil {
				mayBeOld = entry.commit.MayBeOld
			}
			var line api.PushLine
			var err error
			switch commit := entry.commit; {
			case commit != nil && commit.IsSide:
				line = api.PushLine{Commit: commit.ID, Side: true, Date: commit.Time}
			case commit != nil:
				line = api.PushLine{Commit: commit.ID, Parent: commit.Parent, Date: commit.Time}
			case mayBeOld && entry.kind == regular, isWanted(entry.file): // The server may pass over it, so no later line can name its blob.
				buffer = slices.Grow(buffer[:0], entry.size)[:entry.size]
				_, err = p.spool.ReadAt(buffer, entry.offset)
				line = sent.line(loaded{entry.file, buffer})
			default:
				line = sent.line(loaded{file: entry.file})
			}
			line.Merged, line.Except = entry.isMerged, entry.except
			if !yield(line, err) {
				return
			}
		}
	}
}
