package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
	"unicode/utf8"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

const (
	// CopiesOwner has the repositories that Traffic.CopiedFiles makes. They are private, so no user's search finds them.
	CopiesOwner = "copies"
	// copiedPool is how many of the corpus's files they are made from, and mostCopiedBytes the largest.
	copiedPool      = 500
	mostCopiedBytes = 32 << 10
)

// filesToCopy returns the content of some of the corpus's text files.
func (h *Host) filesToCopy() (contents []string) {
	for i := 0; i < h.Corpus.Repos && len(contents) < copiedPool; i++ {
		for file := range h.Corpus.Repo(i).Files() {
			if content := h.Corpus.Append(nil, file.Blob); len(content) <= mostCopiedBytes && utf8.Valid(content) {
				contents = append(contents, string(content))
			}
		}
	}
	return contents
}

// pushCopies returns an event that creates a repository with so many of these contents.
func (p *Player) pushCopies(files int, contents []string) event {
	return func(ctx context.Context, random *rand.Rand, due time.Time) {
		ctx, cancel := context.WithTimeout(ctx, writeTimeout)
		defer cancel()
		first := random.IntN(len(contents))
		push := client.Push{
			// Its name isn't from the seed, so that another run makes new repositories too.
			Header: api.PushHeader{Repo: fmt.Sprintf("%s/%x", CopiesOwner, rand.Uint64()), Commit: "copy", Base: new(""), Full: true, Files: files},
			Wait:   percent(random, waitingPercent),
			Lines: func(yield func(api.PushLine, error) bool) {
				for i := range files {
					if !yield(api.PushLine{Path: fmt.Sprintf("copy%d.txt", i), Content: &contents[(first+i)%len(contents)]}, nil) {
						return
					}
				}
			},
		}
		time.Sleep(time.Until(due))
		var answer *api.PushResponse
		err := p.Admin(ctx, func(ctx context.Context, server *client.Client) (err error) {
			answer, err = server.Push(ctx, push)
			return err
		})
		p.finish(ClassPush, due, err)
		switch {
		case err != nil:
		case !push.Wait:
			p.finish(ClassAcknowledged, due, nil)
		case !answer.Searchable:
			p.finish(ClassSearchable, due, errors.New(push.Header.Repo+" wasn't searchable when the wait ran out"))
		default:
			p.finish(ClassSearchable, due, nil)
		}
	}
}
