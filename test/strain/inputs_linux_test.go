//go:build stress

package strain_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// This file makes what the strains send, and what they read.

// numbered returns so many names of a format with one number.
func numbered(format string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf(format, i))
	}
	return names
}

// babble returns about so many bytes of random words, which no index helps with, and whose lines end in a digit.
func babble(seed, size int) string {
	const letters = "abcdefghijklmnopqrstuvwxyz    "
	random, text := rand.New(rand.NewPCG(uint64(seed), 0)), make([]byte, 0, size+100)
	for len(text) < size {
		for range 97 {
			text = append(text, letters[random.IntN(len(letters))])
		}
		text = append(text, " 1\n"...)
	}
	return string(text)
}

func (s *stage) publishBabble() {
	var files []contract.File
	for i := range 200 {
		files = append(files, contract.File{Path: fmt.Sprint(i, ".txt"), Content: babble(i, 40_000)})
	}
	s.publish("o/babble", files...)
}

// growingRegexes returns a query of so many terms, each of whose automata has more states than it can keep.
func growingRegexes(terms int) string {
	var all []string
	for i := range terms {
		all = append(all, fmt.Sprintf(`/[a-%c][ -z]{%d}\d\d/`, 'f'+i%16, 14+i/16))
	}
	return strings.Join(all, " OR ")
}

var wideClasses = "/" + strings.Repeat(`[\x{100}-\x{1e900}]`, 16) + "/"

// largestPage asks for over 32 MiB of what publishLines has.
const largestPage = "GET search?q=needle&limit=1000&max_lines=10000&max_locations=10000&context=100&timeout_ms=10000"

func (s *stage) publishLines() {
	files := []contract.File{{Path: "large", Content: strings.Repeat(fmt.Sprintf("other %900d\n", 0), 20_000)}}
	for i := range 12 {
		files = append(files, contract.File{Path: fmt.Sprint(i), Content: strings.Repeat(fmt.Sprintf("needle %900d\n", i), 1000)})
	}
	s.publish("o/lines", files...)
}

// publishFolder makes a folder of the most entries, whose names take six times their length in JSON.
func (s *stage) publishFolder(nameBytes int) {
	var files []contract.File
	for _, name := range numbered("%04d"+strings.Repeat("\x01", nameBytes-4), limits.FolderEntries) {
		files = append(files, contract.File{Path: name, Content: "x"})
	}
	s.publish("o/folder", files...)
}

func (s *stage) makeRepos(count int, settings contract.Settings) {
	var group errgroup.Group
	group.SetLimit(32)
	for _, name := range numbered("many/r%d", count) {
		group.Go(func() error { return s.Admin.PutRepo(s.t.Context(), name, settings) })
	}
	require.NoError(s.t, group.Wait())
}

// makeLargestTeam makes the team t as large as one request can.
func (s *stage) makeLargestTeam() {
	require.NoError(s.t, s.Admin.PutTeam(s.t.Context(), "t", mostMembers...))
}

// toolCalls returns the largest batch of searches for /mcp.
func toolCalls(query string) []string {
	call := `{"jsonrpc": "2.0", "id": %d, "method": "tools/call", "params": {"name": "search", "arguments": {"query": "` + query + `", "limit": 1000, "max_lines": 10000, "context": 100}}}`
	return []string{"[" + strings.Join(numbered(call, 16), ",") + "]"}
}

// pushHeader begins a full push to one of the repositories of the owner p.
func pushHeader(repo, commit, files int) string {
	return fmt.Sprintf(`{"repo": "p/r%d", "commit": "%d", "full": true, "files": %d}`+"\n", repo, commit, files)
}

// pushLines returns what follows a push's header.
func pushLines(files ...contract.File) string {
	_, lines, _ := bytes.Cut(contract.Push{Files: files}.Body(), []byte("\n"))
	return string(lines)
}

var zstdHeader = http.Header{"Content-Encoding": {"zstd"}}

// zstdFrame compresses a text with a window that doesn't depend on its size.
func (s *stage) zstdFrame(text string, window int) string {
	var frame strings.Builder
	encoder, err := zstd.NewWriter(&frame, zstd.WithWindowSize(window), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	require.NoError(s.t, err)
	_, err = io.WriteString(encoder, text)
	require.NoError(s.t, errors.Join(err, encoder.Flush(), encoder.Close()))
	return frame.String()
}
