package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/spur-search/spur/internal/lab/corpus"
)

const (
	// One push in importEvery is a new repository or fork.
	importEvery = 200
	// waitingPercent of pushes ask to wait until they are searchable, and are then searched
	// for. That hides their acknowledgement, which the others time.
	waitingPercent = 10
	// maxPicks bounds the search for a repository that is free to write to.
	maxPicks = 200
	// maxIndex is the last repository whose name leads back to it.
	maxIndex = 1<<31 - 1
)

// reserve picks a popular repository of this part, for which key returns a name
// that no write in flight has. It returns nil if it finds none.
func (p *Player) reserve(random *rand.Rand, key func(*corpus.Repo) string) (repo *corpus.Repo, release func()) {
	for picks := range maxPicks {
		share := (p.Loaded() + p.part.others - p.part.index) / p.part.count()
		if share == 0 {
			break
		}
		number := corpus.Zipf(random.Uint64(), share)
		if picks > maxPicks/10 { // The popular ones are all busy.
			number = random.IntN(share)
		}
		repo = p.Corpus.Repo(number*p.part.count() + p.part.index)
		if name := key(repo); name != "" && p.mark(name, true) {
			return repo, func() { p.mark(name, false) }
		}
	}
	return nil, nil
}

// mark reports whether it changed anything.
func (p *Player) mark(name string, busy bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	was := p.busy[name]
	delete(p.busy, name)
	if busy {
		p.busy[name] = true
	}
	return was != busy
}

func (p *Player) push(ctx context.Context, random *rand.Rand, due time.Time) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	if random.IntN(importEvery) == 0 {
		repo := p.Corpus.Repo(p.Corpus.Repos + random.IntN(maxIndex-p.Corpus.Repos))
		time.Sleep(time.Until(due))
		p.finish(ClassImport, due, p.Import(ctx, repo))
		return
	}
	repo, release := p.reserve(random, func(repo *corpus.Repo) string { return "push " + repo.Name })
	if repo == nil {
		p.record(Sample{Due: due, Class: ClassPush, Outcome: OutcomeDropped}, nil)
		return
	}
	defer release()
	base, err := p.takeRevision(ctx, repo)
	if err != nil {
		p.finish(ClassPush, due, err)
		return
	}
	push := Revise(repo, base+1)
	push.Wait = percent(random, waitingPercent)
	time.Sleep(time.Until(due))
	pushed, err := p.Push(ctx, push)
	p.finish(ClassPush, due, err)
	if err != nil {
		return
	}
	p.mu.Lock()
	p.revisions[repo.Index] = base + 1
	p.run.Acknowledged = append(p.run.Acknowledged, Acknowledgement{repo.Index, base + 1, time.Now()})
	p.mu.Unlock()
	switch {
	case !push.Wait:
		p.finish(ClassAcknowledged, pushed.Uploaded, nil)
	case !pushed.Searchable:
		p.finish(ClassSearchable, pushed.Uploaded, errors.New(repo.Name+" wasn't searchable when the wait ran out"))
	default:
		p.finish(ClassSearchable, pushed.Uploaded, nil)
		p.search(ctx, p.As(repo.Owner.Members[0], RevisionSearch(repo, base+1)), time.Now())
	}
}

// takeRevision returns a repository's revision, and forgets it until a push succeeds.
func (p *Player) takeRevision(ctx context.Context, repo *corpus.Repo) (int, error) {
	p.mu.Lock()
	revision, known := p.revisions[repo.Index]
	delete(p.revisions, repo.Index)
	p.mu.Unlock()
	if known {
		return revision, nil
	}
	return p.Revision(ctx, repo.Name)
}
