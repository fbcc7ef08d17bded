package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/queries"
)

// exactClients is few enough not to overload a small cluster, which may then rightly refuse.
const exactClients = 2

// Exact checks that an export of each query, and its pages to the last, hold
// exactly what the scan found. A weak query may be refused as too broad.
func Exact(ctx context.Context, server *client.Client, truth *Truth, list []queries.Query, out io.Writer) error {
	var mu sync.Mutex
	var wrong, refused, files, lines int
	err := load.Each(ctx, exactClients, slices.Values(list), func(ctx context.Context, q queries.Query) error {
		verdicts := []error{export(ctx, server, truth, q), pages(ctx, server, truth, q)}
		mu.Lock()
		defer mu.Unlock()
		for i, how := range []string{"export", "pages"} {
			switch err := verdicts[i]; {
			case q.Weak() && api.HasCode(err, api.CodeTooBroad):
				refused++
				fmt.Fprintf(out, "refused  %s of %s: %v\n", how, q, err)
			case err != nil:
				wrong++
				fmt.Fprintf(out, "WRONG    %s of %s: %v\n", how, q, err)
			}
		}
		for t, found := range truth.matches[q] {
			files += len(t.places)
			lines += len(t.places) * len(found)
		}
		return nil
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%d queries match %d lines in %d files. Of their exports and pagings, %d are exact, %d refused as too broad, %d wrong.\n",
		len(list), lines, files, 2*len(list)-refused-wrong, refused, wrong)
	if wrong > 0 {
		return fmt.Errorf("%d answers differ from the scan", wrong)
	}
	return nil
}

func export(ctx context.Context, server *client.Client, truth *Truth, q queries.Query) error {
	j := truth.judge(q)
	done, err := server.Export(ctx, q.InContent(), j.exported)
	if err != nil {
		return err
	}
	return j.exportDone(done)
}

func pages(ctx context.Context, server *client.Client, truth *Truth, q queries.Query) error {
	j := truth.judge(q)
	// Every query with a few files turns a page, and none turns more than about a hundred.
	limit := min(len(j.want)/7+2, api.MaxLimit)
	req := api.SearchRequest{Query: q.InContent(), Limit: limit, MaxLines: api.DefaultMaxLines, MaxLocations: api.MaxLocations, TimeoutMS: api.MaxTimeoutMS}
	for {
		page, err := server.Search(ctx, req)
		if err != nil {
			return err
		}
		if err := j.page(req, page); err != nil {
			return fmt.Errorf("after %d files: %w", len(j.texts), err)
		}
		req.Cursor = page.Cursor
		if req.Cursor == "" || len(page.Results) == 0 {
			break
		}
	}
	if len(j.texts) != len(j.want) {
		return fmt.Errorf("the pages end after %d of %d files", len(j.texts), len(j.want))
	}
	return nil
}
