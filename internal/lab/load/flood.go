package load

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/queries"
	"github.com/spur-search/spur/internal/search/text"
)

// Flooders says whose a flood's connections are. No ordinary search is theirs, so limits on them spare the rest.
type Flooders int

const (
	// OneUser has a token for each connection.
	OneUser Flooders = iota
	// ManyUsers have a connection each.
	ManyUsers
	// ManyAddresses have no token. The gateway must trust this machine as a proxy to tell them apart.
	ManyAddresses
)

// asFlooder returns the token and the context for one connection's requests.
func (p *Player) asFlooder(ctx context.Context, who Flooders, connection int) (context.Context, string, error) {
	user := "flooder"
	switch who {
	case ManyAddresses:
		return context.WithValue(ctx, addressKey{}, fmt.Sprintf("198.18.%d.%d", connection/256, connection%256)), "", nil
	case ManyUsers:
		user += fmt.Sprint(connection)
	case OneUser:
	}
	token, err := p.Token(ctx, user)
	return ctx, token, err
}

type addressKey struct{}

// proxy forwards a request for the address that its context names, if any.
type proxy struct{ http.RoundTripper }

func (p proxy) RoundTrip(req *http.Request) (*http.Response, error) {
	if address, ok := req.Context().Value(addressKey{}).(string); ok {
		req = req.Clone(req.Context())
		req.Header.Set("X-Forwarded-For", address)
	}
	return p.RoundTripper.RoundTrip(req)
}

// flood is one connection of a caller who sends the costliest requests without pause, and ignores Retry-After.
// Each connection keeps to one kind, so that the slow kinds don't come to hold them all.
func (p *Player) flood(ctx context.Context, random *rand.Rand, who Flooders, connection int) {
	ctx, token, err := p.asFlooder(ctx, who, connection)
	search := func(s Search) {
		s.Token, s.Readable, s.Class = token, Stranger, ClassFlood
		p.search(context.WithoutCancel(ctx), s, time.Now())
	}
	kinds := []func(){
		func() { search(Search{Query: p.sampler.Weak(random)}) },
		func() { search(Search{Query: p.sampler.Ordinary(random, queries.FromCorpus(p.Corpus))}) },
		func() { search(Search{Query: p.LongAlternation(random, 250)}) },
		func() { search(Search{Query: queries.Query{Pattern: "return"}, Limit: api.MaxLimit}) },
		func() { p.floodWith(ctx, token, searchPaths) },
		func() { p.floodWith(ctx, token, exportCommonWord) },
		func() { p.floodWith(ctx, token, p.download(random)) },
	}
	for err == nil && ctx.Err() == nil {
		kinds[connection%len(kinds)]()
	}
}

// LongAlternation returns a regex of so many names, of which a few are in the corpus.
func (p *Player) LongAlternation(random *rand.Rand, count int) queries.Query {
	var names []string
	for _, word := range corpus.Words(queries.FromCorpus(p.Corpus)(random)) {
		if len(word) >= 10 && len(word) <= 14 && len(names) < 3 && corpus.IsCompound(string(word)) {
			names = append(names, string(word))
		}
	}
	for len(names) < count {
		names = append(names, fmt.Sprintf("%08x", random.Uint32()))
	}
	return queries.Query{Class: queries.Alternation, Pattern: strings.Join(names, "|"), Regex: true}
}

// wrongAnswer is an answer that fails its check.
type wrongAnswer struct{ error }

func (p *Player) floodWith(ctx context.Context, token string, call Call) {
	began := time.Now()
	err := p.attempt(ctx, p.choose(nil), token, readPatience, call)
	if _, wrong := err.(wrongAnswer); wrong { //nolint:errorlint // The calls below don't wrap it.
		p.record(Sample{Due: began, Class: ClassFlood, Outcome: OutcomeWrong}, err)
	} else if ctx.Err() == nil {
		p.finish(ClassFlood, began, err)
	}
}

// searchPaths has every path tested, for one that the corpus lacks.
func searchPaths(ctx context.Context, server *client.Client) error {
	answer, err := server.Search(ctx, api.SearchRequest{Query: `path:/\d[a-f]\d{7}\w{40}$/`})
	if err == nil && len(answer.Results) > 0 {
		return wrongAnswer{fmt.Errorf("%+v doesn't match the path regex", answer.Results[0].Locations)}
	}
	return err
}

func exportCommonWord(ctx context.Context, server *client.Client) error {
	var wrong error
	_, err := server.Export(ctx, "content:return case:yes", func(file *api.ExportFile) error {
		for _, line := range file.Lines {
			if !strings.Contains(line.Text, "return") {
				wrong = wrongAnswer{fmt.Errorf("the exported line %q doesn't match", line.Text)}
			}
		}
		return wrong
	})
	if wrong != nil {
		return wrong
	}
	return err
}

// download reads a text file of a public repository, and compares it with the corpus unless a push has changed that.
func (p *Player) download(random *rand.Rand) Call {
	repo := p.Corpus.Repo(random.IntN(p.Loaded()))
	for !repo.Public {
		repo = p.Corpus.Repo(random.IntN(p.Loaded()))
	}
	file := repo.File(random.IntN(repo.Len()))
	if text.Decode(p.Corpus.Append(nil, file.Blob)).Binary {
		return p.download(random)
	}
	return func(ctx context.Context, server *client.Client) error {
		body, err := server.File(ctx, repo.Name, file.Path, "")
		if err != nil {
			return err
		}
		defer body.Close()
		got, err := io.ReadAll(body)
		if err != nil || bytes.Equal(got, p.Corpus.Append(nil, file.Blob)) {
			return err
		}
		if now, err := server.Repo(ctx, repo.Name); err != nil || now.IndexedCommit != corpus.Commit(0) {
			return err
		}
		return wrongAnswer{fmt.Errorf("%s in %s isn't as it was pushed", file.Path, repo.Name)}
	}
}
