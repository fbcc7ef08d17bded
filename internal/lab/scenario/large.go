package scenario

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
)

const (
	largeOwner = "spur-lab-large"
	// GrowthGoal is the most megabytes by which a process may grow.
	GrowthGoal = 1000
	// largeFiles is how many files of 1 MB there are.
	largeFiles = 16
	// manyFiles is how many further huge files there are: more than a shard process keeps at once.
	manyFiles = 8
	// wideLine is the length of each of their lines, and of the huge file's.
	wideLine = 100
)

// Large sends the largest requests that the limits allow, many at once, and watches the
// processes' memory. It needs no corpus: it pushes files of its own.
type Large struct {
	// Admin is a client with the admin token. The requests that are watched have no token.
	Admin *contract.Client
	// Data is the folder of a `spur up` on this machine.
	Data string
	// AtOnce is the number of requests, and Size the bytes of each huge file.
	AtOnce, Size int
	Out          io.Writer

	sums map[string]uint32
}

// LargeCase is one kind of request.
type LargeCase struct {
	Name string
	send func(context.Context) (began time.Duration, err error)
}

// numberedLines returns about size bytes of lines that differ, and all hold "var".
func numberedLines(seed, size int) string {
	var text strings.Builder
	for line := range size / wideLine {
		fmt.Fprintf(&text, "use var %3d %*d\n", seed, wideLine-13, line)
	}
	return text.String()
}

// Load pushes the repositories small, with files of 1 MB, huge, with a file of many lines, line, with a file of one,
// and many0 and so on, which are like huge.
func (l *Large) Load(ctx context.Context) error {
	repos := map[string][]contract.File{
		"huge": {{Path: "f.txt", Content: numberedLines(0, l.Size)}},
		"line": {{Path: "f.txt", Content: strings.ReplaceAll(numberedLines(0, l.Size), "\n", ";")}},
	}
	for i := range manyFiles {
		repos[fmt.Sprint("many", i)] = []contract.File{{Path: "f.txt", Content: numberedLines(100+i, l.Size)}}
	}
	for i := range largeFiles {
		repos["small"] = append(repos["small"], contract.File{Path: fmt.Sprintf("f%d.txt", i), Content: numberedLines(i+1, 1_000_000)})
	}
	l.sums = map[string]uint32{}
	for repo, files := range repos {
		l.sums[repo] = crc32.ChecksumIEEE([]byte(files[0].Content))
		name := largeOwner + "/" + repo
		if err := l.Admin.PutRepo(ctx, name, contract.Settings{Public: true}); err != nil {
			return err
		}
		ack, err := l.Admin.Push(ctx, contract.Push{Repo: name, Commit: fmt.Sprint(l.Size), Full: true, Wait: true, Files: files})
		if err != nil {
			return err
		}
		if !ack.Searchable {
			return fmt.Errorf("%s didn't become searchable", name)
		}
	}
	return nil
}

// Cases lists the kinds of request.
func (l *Large) Cases() []LargeCase {
	return []LargeCase{
		l.search("search, 1 MB files", "var", "small"),
		l.search("search, huge file", "var", "huge"),
		l.search("multi-line search, huge file", `/\d\nuse/`, "huge"),
		l.search("search, one line", "var", "line"),
		l.export("export, huge file", "var", "huge", l.Size/wideLine),
		l.export("multi-line export, huge file", `/\d\n/`, "huge", l.Size/wideLine),
		l.download("download, huge file", "huge"),
		l.download("download, one line", "line"),
		l.count("count, one line", `/\d;use/`, "line"),
		l.spread("multi-line search, different huge files", func(repo string) LargeCase { return l.search(repo, `/\d\nuse/`, repo) }),
		l.upload("upload, huge file"),
	}
}

// spread gives each request the next of the many repositories.
func (l *Large) spread(name string, in func(repo string) LargeCase) LargeCase {
	var sent atomic.Int64
	return LargeCase{name, func(ctx context.Context) (time.Duration, error) {
		return in(fmt.Sprint("many", sent.Add(1)%manyFiles)).send(ctx)
	}}
}

// upload pushes one huge file to a repository for each request. One that waits too long for its turn is sent again.
func (l *Large) upload(name string) LargeCase {
	var sent atomic.Int64
	line := sync.OnceValue(func() []byte {
		_, file, _ := bytes.Cut(contract.Push{Files: []contract.File{{Path: "f.txt", Content: numberedLines(999, l.Size)}}}.Body(), []byte("\n"))
		return file
	})
	return LargeCase{name, func(ctx context.Context) (time.Duration, error) {
		header := fmt.Sprintf(`{"repo": "%s/upload%d", "commit": "%d", "full": true, "files": 1}`+"\n", largeOwner, sent.Add(1), l.Size)
		for start := time.Now(); ; {
			_, err := l.Admin.Do(ctx, http.MethodPost, "/api/v1/push", io.MultiReader(strings.NewReader(header), bytes.NewReader(line())), nil)
			if contract.StatusOf(err) != http.StatusTooManyRequests {
				return time.Since(start), err
			}
		}
	}}
}

// Run sends AtOnce requests of a kind, checks the answers, and returns the most megabytes by which a process grew.
func (l *Large) Run(ctx context.Context, c LargeCase) (growth int64, err error) {
	stage := &Stage{Data: l.Data, Out: l.Out}
	before := stage.watchMemory()()
	start, stop := time.Now(), stage.watchMemory()
	defer stop()
	var requests errgroup.Group
	var mu sync.Mutex
	var slowest time.Duration
	for range l.AtOnce {
		requests.Go(func() error {
			began, err := c.send(ctx)
			mu.Lock()
			defer mu.Unlock()
			slowest = max(slowest, began)
			return err
		})
	}
	err = requests.Wait()
	for role, peak := range stop() {
		growth = max(growth, peak-before[role])
	}
	stage.goal(err == nil && growth <= GrowthGoal, "%s: grew by %d MB (goal %d); every answer began within %.2f s, and ended within %.1f s; %v",
		c.Name, growth, GrowthGoal, slowest.Seconds(), time.Since(start).Seconds(), stop())
	return growth, err
}

// get makes a case of a request whose answer read judges as it comes.
func (l *Large) get(name, path string, params url.Values, read func(io.Reader) error) LargeCase {
	return LargeCase{name, func(ctx context.Context) (time.Duration, error) {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, l.Admin.URL+"/api/v1/"+path+"?"+params.Encode(), nil)
		if err != nil {
			return 0, err
		}
		start := time.Now()
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			return 0, err
		}
		defer resp.Body.Close()
		began := time.Since(start)
		if resp.StatusCode != http.StatusOK {
			body, _ := io.ReadAll(resp.Body)
			return began, fmt.Errorf("%s: %s: %.300s", name, resp.Status, body)
		}
		if err := read(resp.Body); err != nil {
			return began, fmt.Errorf("%s: %w", name, err)
		}
		return began, nil
	}}
}

func inLarge(query, repo string) string { return query + " repo:" + largeOwner + "/" + repo }

// skim counts the lines in an answer without holding it, and returns its last bytes.
func skim(body io.Reader) (lines int, tail []byte, err error) {
	const size = 1 << 20
	marker, reader := []byte(`{"number":`), bufio.NewReaderSize(body, size)
	for {
		window, err := reader.Peek(size)
		if err != nil {
			if err == io.EOF { //nolint:errorlint // A reader returns it bare.
				err = nil
			}
			return lines + bytes.Count(window, marker), window, err
		}
		const kept = 4096
		lines += bytes.Count(window[:size-kept+len(marker)-1], marker)
		_, _ = reader.Discard(size - kept) // They have been peeked at.
	}
}

func (l *Large) search(name, query, repo string) LargeCase {
	params := url.Values{"q": {inLarge(query, repo)}, "limit": {"1000"}, "max_lines": {"10000"}, "context": {"100"}, "timeout_ms": {"10000"}}
	return l.get(name, "search", params, func(body io.Reader) error {
		lines, tail, err := skim(body)
		if err != nil {
			return err
		}
		var page api.SearchResponse
		if err := json.Unmarshal(append([]byte("{"), tail[max(0, bytes.LastIndex(tail, []byte(`"partial":`))):]...), &page); err != nil {
			return err
		}
		if lines == 0 || page.Shards.Missing > 0 || slices.Contains(page.PartialReasons, api.ReasonBudget) {
			return fmt.Errorf("it has %d lines, and the reasons %q", lines, page.PartialReasons)
		}
		return nil
	})
}

func (l *Large) export(name, query, repo string, want int) LargeCase {
	return l.get(name, "export", url.Values{"q": {inLarge(query, repo)}}, func(body io.Reader) error {
		lines, tail, err := skim(body)
		if err != nil {
			return err
		}
		var done api.ExportDone
		if err := json.Unmarshal(tail[bytes.LastIndexByte(bytes.TrimSuffix(tail, []byte("\n")), '\n')+1:], &done); err != nil {
			return err
		}
		if lines != want || !done.Done || done.Partial {
			return fmt.Errorf("it has %d of %d lines, and closes with %+v", lines, want, done)
		}
		return nil
	})
}

func (l *Large) download(name, repo string) LargeCase {
	return l.get(name, "file", url.Values{"repo": {largeOwner + "/" + repo}, "path": {"f.txt"}}, func(body io.Reader) error {
		sum := crc32.NewIEEE()
		size, err := io.Copy(sum, body)
		if err == nil && sum.Sum32() != l.sums[repo] {
			return fmt.Errorf("its %d bytes aren't the file", size)
		}
		return err
	})
}

func (l *Large) count(name, query, repo string) LargeCase {
	return l.get(name, "count", url.Values{"q": {inLarge(query, repo)}, "timeout_ms": {"10000"}}, func(body io.Reader) error {
		var counted api.CountResponse
		if err := json.NewDecoder(body).Decode(&counted); err != nil {
			return err
		}
		if counted.Files != 1 || counted.Shards.Missing > 0 {
			return fmt.Errorf("it is %+v", counted)
		}
		return nil
	})
}
