//go:build stress

package strain_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

const atOnce = 50

// worstInput is a request at some limit. prepare returns that of each of atOnce callers.
type worstInput struct {
	name    string
	slow    bool
	prepare func(*stage) func(caller int) request
}

// byUsers has a user of their own send each copy of a request.
func (s *stage) byUsers(r request) func(int) request {
	tokens := s.tokens()
	return func(caller int) request {
		return request{line: r.line, body: r.body, header: r.header, token: tokens[caller], address: caller}
	}
}

// byAdmin puts the caller's number in place of each # of a request's line.
func (s *stage) byAdmin(line string, body []string) func(int) request {
	return func(caller int) request {
		return request{line: strings.ReplaceAll(line, "#", fmt.Sprint(caller)), token: s.AdminToken, body: body}
	}
}

// byPushers sends the same lines to a repository for each caller, with a token of its own.
func (s *stage) byPushers(files int, lines string) func(int) request {
	tokens := s.tokens("p")
	return func(caller int) request {
		return request{line: "POST push", token: tokens[caller], body: []string{pushHeader(caller, 1, files), lines}}
	}
}

// toOneRepo is byPushers for a push so large that the shards would take many minutes to index one for each caller.
func (s *stage) toOneRepo(files int, lines string) func(int) request {
	requestOf := s.byPushers(files, lines)
	return func(caller int) request {
		r := requestOf(caller)
		r.body[0] = pushHeader(0, 1, files)
		return r
	}
}

// mostLongPaths is how many of the longest a repository may have.
const mostLongPaths = limits.RepoOverlengthBytes / 4096

// longPaths returns the lines of so many files, whose paths end in a digit.
func longPaths(digit int) string {
	return strings.Join(numbered(`{"path": "%04095d`+fmt.Sprint(digit)+`", "content": "x"}`+"\n", mostLongPaths), "")
}

func (s *stage) querying(route, query string) func(int) request {
	s.publishBabble()
	return s.byUsers(request{line: "POST " + route, body: jsonBody(contract.Search{Query: query, TimeoutMS: api.MaxTimeoutMS})})
}

var worstReads = []worstInput{
	{"a search of the most growing regexes", true, func(s *stage) func(int) request { return s.querying("search", growingRegexes(200)) }},
	{"different searches of the most growing regexes, which match", false, func(s *stage) func(int) request {
		s.publish("o/babble", contract.File{Path: "f.txt", Content: "needle\n" + babble(0, 2500)})
		tokens := s.tokens()
		return func(caller int) request {
			query := fmt.Sprint("needle OR absent", caller, " OR ", growingRegexes(200))
			return request{line: "POST search", token: tokens[caller], body: jsonBody(contract.Search{Query: query, TimeoutMS: api.MaxTimeoutMS})}
		}
	}},
	{"a count of the most growing regexes", true, func(s *stage) func(int) request { return s.querying("count", growingRegexes(200)) }},
	{"an export of the most growing regexes", true, func(s *stage) func(int) request { return s.querying("export", growingRegexes(200)) }},
	{"the longest regex", true, func(s *stage) func(int) request {
		return s.querying("search", `/[a-m]`+strings.Repeat(`[\n-z]{990}`, 5)+`\d\d/`)
	}},
	{"the widest classes", true, func(s *stage) func(int) request { return s.querying("search", wideClasses) }},
	{"the longest alternation", true, func(s *stage) func(int) request {
		words := strings.Fields(babble(0, 100_000))
		return s.querying("search", "/("+strings.Join(words, "|")[:8000]+`z)\d\d/`)
	}},
	{"the largest page", true, func(s *stage) func(int) request {
		s.publishLines()
		return s.byUsers(request{line: largestPage})
	}},
	{"the most locations", true, func(s *stage) func(int) request {
		var files []contract.File
		for i, path := range numbered("%0250d", 200_000) {
			files = append(files, contract.File{Path: path, Content: fmt.Sprint("needle", i%20)})
		}
		s.publish("o/copies", files...)
		return s.byUsers(request{line: largestPage})
	}},
	{"the longest body", false, func(s *stage) func(int) request {
		const query = `{"query": "word"}`
		return s.byUsers(request{line: "POST search", body: []string{query, strings.Repeat(" ", limits.ReadRequestBytes-len(query))}})
	}},
	{"the most headers", false, func(s *stage) func(int) request {
		header := http.Header{}
		for _, name := range numbered("%x", limits.HeaderBytes/len("abcd: \r\n")-100) {
			header[name] = []string{""}
		}
		return s.byUsers(request{line: "GET search?q=word", header: header})
	}},
	{"the largest batch of tool calls", false, func(s *stage) func(int) request {
		s.publishLines()
		return s.byUsers(request{line: "POST /mcp", body: toolCalls("needle")})
	}},
	{"the longest folder", true, func(s *stage) func(int) request {
		s.publishFolder(4096)
		return s.byUsers(request{line: "GET tree?repo=o/folder"})
	}},
	{"the longest folder, by tool calls", true, func(s *stage) func(int) request {
		s.publishFolder(4096)
		const call = `{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "list_folder", "arguments": {"repo": "o/folder"}}}`
		return s.byUsers(request{line: "POST /mcp", body: []string{call}})
	}},
}

var (
	mostReaders = numbered("user:%040d", limits.Readers)
	mostMembers = numbered("%036d", limits.TeamMembers)
)

var worstCallsOfTheAdmin = []worstInput{
	{"the most readers", true, func(s *stage) func(int) request {
		return s.byAdmin("PUT repos/o/r#", jsonBody(map[string]any{"readers": mostReaders}))
	}},
	{"a list of repositories with the most readers", true, func(s *stage) func(int) request {
		s.makeRepos(20, contract.Settings{Readers: mostReaders})
		return s.byAdmin("GET repos", nil)
	}},
	{"the largest team", true, func(s *stage) func(int) request {
		return s.byAdmin("PUT teams/t#", jsonBody(api.Team{Members: mostMembers}))
	}},
	{"a read of the largest team", true, func(s *stage) func(int) request {
		s.makeLargestTeam()
		return s.byAdmin("GET teams/t", nil)
	}},
	{"a long change of the largest team", true, func(s *stage) func(int) request {
		s.makeLargestTeam()
		return s.byAdmin("PATCH teams/t", jsonBody(api.TeamPatch{Remove: numbered("%d", 50_000)}))
	}},
	{"a team of the most repeats", false, func(s *stage) func(int) request {
		return s.byAdmin("PUT teams/t#", []string{`{"members": ["a"`, strings.Repeat(`,"a"`, limits.TeamMembers-1), "]}"})
	}},
	{"the longest list of blobs", true, func(s *stage) func(int) request {
		return s.byAdmin("POST blobs/missing", jsonBody(api.BlobList{Blobs: numbered("%040x", api.MaxBlobList)}))
	}},
	{"a verification", true, func(s *stage) func(int) request {
		var files []contract.File
		for _, path := range numbered("%0100d", 300_000) {
			files = append(files, contract.File{Path: path, Content: "x"})
		}
		s.publish("o/large", files...)
		return s.byAdmin("POST verify", nil)
	}},
}

var worstPushes = []worstInput{
	{"the largest small push", false, func(s *stage) func(int) request {
		return s.byPushers(1, pushLines(contract.File{Path: "f", Content: babble(0, 1_000_000)}))
	}},
	{"the largest file", true, func(s *stage) func(int) request {
		return s.byPushers(1, pushLines(contract.File{Path: "f", Content: babble(0, blob.MaxSize-100)}))
	}},
	{"the largest file, of one line that isn't UTF-8", true, func(s *stage) func(int) request {
		return s.byPushers(1, pushLines(contract.File{Path: "f", Content: strings.Repeat("\xe9", blob.MaxSize)}))
	}},
	{"the longest line", true, func(s *stage) func(int) request {
		return s.byPushers(1, `{"path": "f", "content": "`+strings.Repeat(`\u00e9`, blob.MaxSize/2)+`"}`)
	}},
	{"the longest line, in an unusual spelling", true, func(s *stage) func(int) request {
		return s.byPushers(1, `{"path": "f", "content" : "`+strings.Repeat(`\u00e9`, blob.MaxSize/2)+`"}`)
	}},
	{"the most definitions", true, func(s *stage) func(int) request {
		return s.byPushers(1, pushLines(contract.File{Path: "f.go", Content: strings.Join(numbered("func F%07d() {}\n", blob.MaxSize/20), "")}))
	}},
	{"the longest paths", true, func(s *stage) func(int) request { return s.toOneRepo(mostLongPaths, longPaths(0)) }},
	{"the most files", true, func(s *stage) func(int) request {
		return s.toOneRepo(limits.PushFiles, strings.Join(numbered(`{"path": "%d", "content": "x"}`+"\n", limits.PushFiles), ""))
	}},
	{"the largest zstd window", true, func(s *stage) func(int) request {
		const files = 80
		line := `{"path": "%d", "content": "` + strings.Repeat("x", 1_000_000) + `"}` + "\n"
		lines := s.zstdFrame(strings.Join(numbered(line, files), ""), limits.ZstdWindowBytes)
		tokens := s.tokens("p")
		return func(caller int) request {
			return request{line: "POST push", token: tokens[caller], header: zstdHeader, body: []string{s.zstdFrame(pushHeader(caller, 1, files), 1<<10), lines}}
		}
	}},
	{"ids of the largest stored files", true, func(s *stage) func(int) request {
		var lines []string
		for i := range 4 {
			content := strings.Repeat(babble(i, 1<<20)[:1<<20], blob.MaxSize>>20)
			s.publish(fmt.Sprint("o/large", i), contract.File{Path: "f.txt", Content: content})
			lines = append(lines, pushLines(contract.File{Path: "f.go", Blob: contract.BlobID(content)}))
		}
		return func(caller int) request {
			return request{line: "POST push", token: s.AdminToken, body: []string{pushHeader(caller, 1, 1), lines[caller%len(lines)]}}
		}
	}},
}

func TestTheWorstReads(t *testing.T)           { sendEach(t, worstReads) }
func TestTheWorstCallsOfTheAdmin(t *testing.T) { sendEach(t, worstCallsOfTheAdmin) }
func TestTheWorstPushes(t *testing.T)          { sendEach(t, worstPushes) }

// sendEach sends atOnce of each input to a new cluster, and watches that until it has indexed what it took.
func sendEach(t *testing.T, inputs []worstInput) {
	for _, input := range inputs {
		if input.slow && !*full {
			continue
		}
		t.Run(input.name, func(t *testing.T) {
			s := newStage(t)
			requestOf := input.prepare(s)
			var outcomes tally
			s.withstand(func() {
				var callers sync.WaitGroup
				for caller := range atOnce {
					r := requestOf(caller)
					callers.Go(func() { outcomes.add(s.send(t.Context(), clientAt(r.address), r)) })
				}
				callers.Wait()
				t.Log("the outcomes:", outcomes.counts())
				harness.AwaitSettled(t, s.Admin)
			})
			outcomes.assertServedOrBusy(t, answered, api.CodeTooBroad)
		})
	}
}

func TestTheLongPathsOfManyRepositoriesDoNotAddUp(t *testing.T) {
	const repos = 6
	// An idle process keeps its cache and some 200 MB of garbage for minutes. Together they must be well under the paths.
	s := newStageWithCache(t, 16)
	// One that died and began again would hold little for a while.
	processes := s.Processes(harness.Shard)
	for repo := range repos {
		push := request{line: "POST push", token: s.AdminToken, body: []string{pushHeader(repo, 1, mostLongPaths), longPaths(repo)}}
		require.Equal(t, answered, s.send(t.Context(), clientAt(0), push))
	}
	harness.AwaitSettled(t, s.Admin)
	harness.AwaitReplicated(t, s.Admin)
	// Indexing and merging take memory for a while. What must not add up is that which stays.
	for _, p := range processes {
		harness.Eventually(t, p.Name+" to hold less than its paths", func(context.Context) error {
			held := p.Memory()
			require.NotZero(t, held, "%s has ended", p.Name)
			if held >= repos*limits.RepoOverlengthBytes {
				return fmt.Errorf("it holds %d MB", held>>20)
			}
			return nil
		})
	}
}
