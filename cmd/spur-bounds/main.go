// Command spur-bounds builds the summaries of some replicas, and holds their bounds against real searches.
//
//	spur-bounds [-queries N] [-public-mb MB] [-apart] TERMS FOLDER...
//
// It prints a line of JSON for each query and summary, and its own figures on stderr.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/summary"
	"github.com/spur-search/spur/internal/lab/oneshard"
	"github.com/spur-search/spur/internal/search/query"
)

var (
	count    = flag.Int("queries", 3000, "the queries of each mix")
	publicMB = flag.Int64("public-mb", 4400, "the public text for which each filter is sized")
	apart    = flag.Bool("apart", false, "give each replica its own public summary, and not one for all")
)

// row is one query on one replica.
type row struct {
	Mix, Class, Query     string
	Number, Replica       int
	Public, Private, Best summary.Bound
	Lists                 int
	// These are the times to hash the query, to probe, and to search.
	Hashing, PublicProbe, PrivateProbe, Search time.Duration
}

type replica struct {
	engine *oneshard.Engine
	built  *oneshard.Summaries
	public *summary.Summary
}

func main() {
	flag.Parse()
	if err := run(context.Background(), flag.Arg(0), flag.Args()[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, terms string, folders []string) error {
	disk.LimitCache(1450 << 20)
	replicas := make([]replica, len(folders))
	var group errgroup.Group
	for i, folder := range folders {
		engine, err := oneshard.OpenEngine(folder)
		if err != nil {
			return err
		}
		defer engine.Close()
		replicas[i].engine = engine
		group.Go(replicas[i].build)
	}
	if err := group.Wait(); err != nil {
		return err
	}
	finish(replicas)
	repos, err := oneshard.GitRepos(terms)
	if err != nil {
		return err
	}
	texts, err := oneshard.Texts(ctx, repos)
	if err != nil {
		return err
	}
	for seed, mix := range []string{"ordinary", "agents"} {
		list, err := oneshard.Draw(uint64(650+seed), oneshard.Mixes[mix], texts, *count)
		if err != nil {
			return err
		}
		for i := range replicas {
			group.Go(func() error { return replicas[i].check(ctx, i, mix, list) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (r *replica) build() (err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := r.engine.DealLists(); err != nil {
		return err
	}
	r.built, err = r.engine.Summarize(*publicMB * 1e6)
	if err != nil {
		return err
	}
	var filters, names int
	for _, s := range r.built.Private {
		f, n := s.Bytes()
		filters, names = filters+f, names+n
	}
	log.Printf("public: %d MB in %v; private: %d MB in %v, %d lists, %d MB of filters, %d MB of names",
		r.built.PublicBytes/1e6, r.built.PublicCPU, r.built.PrivateBytes/1e6, r.built.PrivateCPU, len(r.built.Private), filters/1e6, names/1e6)
	return nil
}

func finish(replicas []replica) {
	for i := 1; !*apart && i < len(replicas); i++ {
		replicas[0].built.Public.Merge(replicas[i].built.Public)
	}
	for i := range replicas {
		r := &replicas[i]
		r.public = replicas[0].public
		if *apart || i == 0 {
			began := time.Now()
			r.public = r.built.Public.Finish()
			filters, names := r.public.Bytes()
			log.Printf("public summary: %d MB of filters, filled %.2f; %d MB of names; finished in %v", filters/1e6, r.public.Fill(), names/1e6, time.Since(began))
		}
		r.built.Public = nil
	}
}

func (r *replica) check(ctx context.Context, number int, mix string, list []oneshard.Query) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	out := json.NewEncoder(os.Stdout)
	for i, q := range list {
		parsed, err := query.Parse(q.String())
		if err != nil {
			return err
		}
		lists := r.engine.ListsOf(q.User)
		line := row{Mix: mix, Class: q.Class, Query: q.String(), Number: i, Replica: number, Private: summary.Nothing, Best: summary.Nothing, Lists: len(lists)}
		began := time.Now()
		probe := summary.NewProbe(parsed)
		line.Hashing = time.Since(began)
		began = time.Now()
		line.Public = r.public.Bound(probe)
		line.PublicProbe = time.Since(began)
		began = time.Now()
		for _, list := range lists {
			if s := r.built.Private[list]; s != nil {
				line.Private = min(line.Private, s.Bound(probe))
			}
		}
		line.PrivateProbe = time.Since(began)
		line.Search, err = r.engine.FirstRoundCPU(ctx, q)
		if err != nil {
			return err
		}
		key, err := r.engine.BestKey(ctx, q)
		if err != nil {
			return err
		}
		if key != nil {
			line.Best = summary.BoundOf(key)
		}
		if err := out.Encode(line); err != nil {
			return err
		}
	}
	return nil
}
