package oneshard

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/load"
)

// commonNames are in thousands of files of most large sets of code.
var commonNames = strings.Fields(`toString malloc getName printf length buffer equals strlen append config
	handler context iterator memcpy assertEquals callback timeout parse encode mutex`)

const (
	latePage = 20
	// wideReader is the user who can read many private repositories.
	wideReader = "wide"
)

// featureTimes are the waits for each feature, in the order in which they were first timed.
type featureTimes struct {
	features []string
	waits    map[string][]time.Duration
}

func (t *featureTimes) time(feature string, use func() error) error {
	began := time.Now()
	if err := use(); err != nil {
		return fmt.Errorf("%s: %w", feature, err)
	}
	if t.waits[feature] == nil {
		t.features = append(t.features, feature)
	}
	t.waits[feature] = append(t.waits[feature], time.Since(began))
	return nil
}

// TimeFeatures uses each feature of the API with some common names, one request at a time, and prints the waits. With
// privateRepos, it first lets one user read the private forks that Load made, and so many more repositories, which are empty.
func TimeFeatures(ctx context.Context, cluster *load.Cluster, privateRepos int, w io.Writer) error {
	if privateRepos > 0 {
		if err := grantWidely(ctx, cluster, privateRepos); err != nil {
			return err
		}
	}
	token, err := cluster.Token(ctx, wideReader)
	if err != nil {
		return err
	}
	var times featureTimes
	for range 2 { // The first time round fills the caches.
		times = featureTimes{waits: map[string][]time.Duration{}}
		for _, name := range commonNames {
			err := cluster.Admin(ctx, func(ctx context.Context, server *client.Client) error { return times.useAll(ctx, server, name) })
			if err != nil {
				return err
			}
			err = times.time(fmt.Sprintf("a page, with %d private repositories", privateRepos), func() error {
				_, err := cluster.Search(ctx, token, api.SearchRequest{Query: name})
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	fmt.Fprintf(w, "%-45s %6s %10s %10s\n", "", "names", "median ms", "worst")
	for _, feature := range times.features {
		waits := slices.Sorted(slices.Values(times.waits[feature]))
		fmt.Fprintf(w, "%-45s %6d %10s %10s\n", feature, len(waits), ms(load.Quantile(waits, 0.5)), ms(load.Quantile(waits, 1)))
	}
	return nil
}

func (t *featureTimes) useAll(ctx context.Context, server *client.Client, name string) error {
	var page *api.SearchResponse
	search := func(query, cursor string) func() error {
		return func() (err error) {
			page, err = server.Search(ctx, api.SearchRequest{Query: query, Cursor: cursor})
			return err
		}
	}
	if err := t.time("a page", search(name, "")); err != nil || len(page.Results) == 0 {
		return err
	}
	first := page.Results[0].Locations[0]
	for number := 2; number < latePage && page.Cursor != ""; number++ {
		if err := search(name, page.Cursor)(); err != nil {
			return err
		}
	}
	type feature struct {
		name string
		use  func() error
	}
	features := []feature{
		{"symbol:", search("symbol:"+name, "")},
		{"uses:", search("uses:"+name, "")},
		{"repo:", search(name+" repo:"+first.Repo, "")},
		{"a count", func() error {
			_, err := server.Count(ctx, api.CountRequest{Query: name})
			return err
		}},
		{"a file's view", func() error { return viewFile(ctx, server, first) }},
	}
	if page.Cursor != "" {
		features = append(features, feature{fmt.Sprintf("page %d", latePage), search(name, page.Cursor)})
	}
	for _, f := range features {
		if err := t.time(f.name, f.use); err != nil {
			return err
		}
	}
	return nil
}

func viewFile(ctx context.Context, server *client.Client, at api.Location) error {
	body, err := server.File(ctx, at.Repo, at.Path, "")
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(io.Discard, body)
	return err
}

func grantWidely(ctx context.Context, cluster *load.Cluster, emptyRepos int) error {
	const concurrency = 128
	readers := []string{"user:" + wideReader}
	err := cluster.Admin(ctx, func(ctx context.Context, server *client.Client) error {
		for repo, err := range server.Repos(ctx) {
			if err == nil && repo.Fork && !repo.Public {
				err = server.PatchRepo(ctx, repo.Name, api.RepoPatch{Readers: &readers})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = load.Each(ctx, concurrency, load.Range(emptyRepos), func(ctx context.Context, i int) error {
		return cluster.PutRepo(ctx, fmt.Sprintf("wide/empty-%d", i), api.RepoSettings{Readers: readers})
	})
	if err != nil {
		return err
	}
	_, err = cluster.Settle(ctx, true)
	return err
}
