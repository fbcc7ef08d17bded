package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/queries"
)

// Meter prints, for each class of query, the work that a server counts beside the CPU that it uses.
// It repeats a class for at least a second, since CPU time is read in hundredths of one.
func Meter(ctx context.Context, server *Server, list []queries.Query, out io.Writer) error {
	admin, err := client.New(client.Config{Server: server.URL, Token: server.Token})
	if err != nil {
		return err
	}
	fmt.Fprintln(out, "| Class | Queries | CPU, ms | Counted / CPU | Charged / CPU |\n|---|---|---|---|---|")
	for _, class := range queries.Classes {
		some := queries.Where(list, func(q queries.Query) bool { return q.Class == class })
		if len(some) == 0 {
			continue
		}
		var sum workSum
		before := server.allCPU()
		began := time.Now()
		for time.Since(began) < time.Second {
			if err := sum.add(ctx, admin, some); err != nil {
				return err
			}
		}
		cpu := float64((server.allCPU() - before).Milliseconds())
		fmt.Fprintf(out, "| `%s` | %d | %.2f | %.2f | %.2f |\n", class, len(some), cpu/float64(sum.searches), sum.totalMS/cpu, sum.chargedMS/cpu)
	}
	return nil
}

type workSum struct {
	mu                 sync.Mutex
	searches           int
	totalMS, chargedMS float64
}

// add runs queries under the longest timeout, as a refusal reports no work.
func (w *workSum) add(ctx context.Context, admin *client.Client, list []queries.Query) error {
	const clients = 4
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(clients)
	for _, q := range list {
		all.Go(func() error {
			answer, err := admin.Search(ctx, api.SearchRequest{Query: q.String(), TimeoutMS: api.MaxTimeoutMS})
			if err != nil {
				return fmt.Errorf("%s: %w", q, err)
			}
			if answer.Stats.Work == nil {
				return errors.New("the server reports no work; give the admin's token")
			}
			w.mu.Lock()
			defer w.mu.Unlock()
			w.searches++
			w.totalMS += answer.Stats.Work.TotalMS
			w.chargedMS += answer.Stats.Work.ChargedMS
			return nil
		})
	}
	return all.Wait()
}

func (s *Server) allCPU() (total time.Duration) {
	for _, process := range s.Processes {
		usage, _ := process.Usage() // A process that has ended fails the searches.
		total += usage.CPU
	}
	return total
}
