package scenario

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/load"
)

// The script's repository is private, since other answers are checked against the generated corpus.
const (
	scriptRepo, scriptReader = "minified/app", "minifier"
	scriptBytes, scriptPaths = 26_000_000, 200
	lastFunction             = "lastMinifiedFunction"
)

// Minified plays traffic alone, then while a script of one long line is pushed to many paths, and then while its reader searches it without pause.
func (s *Stage) Minified(ctx context.Context, traffic load.Traffic) error {
	calm := s.Play(ctx, traffic)
	beside := func(name string, work func(context.Context) error) error {
		group, running := errgroup.WithContext(ctx)
		group.Go(func() error { return work(running) })
		run := s.Play(running, traffic)
		if err := errors.Join(group.Wait(), run.Err()); err != nil {
			return err
		}
		s.compareSearches(2, name, run.Samples, calm.Samples)
		s.noteRefusals(run)
		return nil
	}
	if err := errors.Join(calm.Err(), beside("while the script is pushed", s.pushScript)); err != nil {
		return err
	}
	return beside("while the script is searched", func(ctx context.Context) error { return s.searchScript(ctx, traffic.Duration) })
}

func (s *Stage) pushScript(ctx context.Context) error {
	commit := fmt.Sprint(time.Now().UnixNano())
	var text strings.Builder
	for i := 0; text.Len() < scriptBytes; i++ {
		fmt.Fprintf(&text, "function f%x(e,t){return e.p%x?t(e):null};", i, i*7919)
	}
	fmt.Fprintf(&text, "function %s(){return %s}\n", lastFunction, commit)
	script := text.String()
	blob := load.BlobID([]byte(script))
	lines := func(yield func(api.PushLine, error) bool) {
		more := yield(api.PushLine{Path: "0/app.js", Content: &script}, nil)
		for i := 1; more && i < scriptPaths; i++ {
			more = yield(api.PushLine{Path: fmt.Sprint(i, "/app.js"), Blob: blob}, nil)
		}
	}
	began := time.Now()
	err := s.Admin(ctx, func(ctx context.Context, server *client.Client) error {
		if err := server.PutRepo(ctx, scriptRepo, api.RepoSettings{Readers: []string{"user:" + scriptReader}}); err != nil {
			return err
		}
		_, err := server.Push(ctx, client.Push{Header: api.PushHeader{Repo: scriptRepo, Commit: commit, Full: true, Files: scriptPaths}, Lines: lines})
		return err
	})
	if err != nil {
		return err
	}
	err = s.awaitIndexed(ctx, scriptRepo, commit)
	s.note("the script was searchable %.1f s after its push began", time.Since(began).Seconds())
	return err
}

func (s *Stage) searchScript(ctx context.Context, lasting time.Duration) error {
	token, err := s.Token(ctx, scriptReader)
	if err != nil {
		return err
	}
	var waits []time.Duration
	for end := time.Now().Add(lasting); len(waits) == 0 || time.Now().Before(end); {
		began := time.Now()
		answer, err := s.Search(ctx, token, api.SearchRequest{Query: lastFunction, TimeoutMS: api.MaxTimeoutMS})
		if err != nil {
			return err
		}
		if len(answer.Results) != 1 {
			return fmt.Errorf("%s is in one blob, but %d were found", lastFunction, len(answer.Results))
		}
		waits = append(waits, time.Since(began))
	}
	s.note("a search for its last function takes %s ms at the median", load.Number(medianMS(waits)))
	return nil
}
