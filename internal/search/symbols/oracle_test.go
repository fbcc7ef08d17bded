package symbols

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/text"
)

var (
	corpus   = flag.String("corpus", "..", "the folder of real code that TestAgreesWithAnOracle reads")
	language = flag.String("language", "Go", "the language of the files that it reads there")
	oracle   = flag.String("oracle", "", "the command that judges them, such as 'python3 testdata/oracles/python.py'; Go needs none")
)

// source is one line of an oracle's input.
type source struct{ Path, Text string }

// verdict is one line of its output. It leaves out what it can't judge, as in a file that it can't parse.
type verdict struct {
	Names   []judgedName
	Symbols []judgedSymbol
}

type judgedName struct {
	Name string
	Line int
}

type judgedSymbol struct {
	judgedName
	EndLine int
	// Kind and Parent are nil if the oracle has no view of them.
	Kind, Parent *string
}

// score counts the checks of each sort, and describes those that failed.
type score struct {
	checks map[string]int
	misses map[string][]string
}

func (s score) check(sort, place string, got, want any) {
	s.checks[sort]++
	if fmt.Sprint(got) != fmt.Sprint(want) {
		s.misses[sort] = append(s.misses[sort], fmt.Sprintf("%s: got %.60s, want %.60s", place, fmt.Sprint(got), fmt.Sprint(want)))
	}
}

// By default this reads the packages of internal/search. Other code has known differences, which journal/uses.md counts.
func TestAgreesWithAnOracle(t *testing.T) {
	sources := readSources(t)
	s := score{map[string]int{}, map[string][]string{}}
	for i, v := range judge(t, sources) {
		s.compareUses(sources[i], v.Names)
		s.compareOutline(sources[i], v.Symbols)
	}
	require.NotEmpty(t, s.checks)
	for _, sort := range slices.Sorted(maps.Keys(s.checks)) {
		misses := s.misses[sort]
		t.Logf("%s: %d of %d differ, in %d files", sort, len(misses), s.checks[sort], len(sources))
		const mostShown = 12
		for i := 0; i < len(misses); i += 1 + len(misses)/mostShown {
			t.Error(misses[i])
		}
	}
}

func readSources(t testing.TB) (sources []source) {
	require.NoError(t, filepath.WalkDir(*corpus, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || strings.Contains(path, "/.git/") {
			return err
		}
		raw, err := os.ReadFile(path)
		decoded := text.Decode(raw).Bytes
		if linguist.NewFile(decoded).Classify(path).Language == *language {
			sources = append(sources, source{path, string(decoded)})
		}
		return err
	}))
	return sources
}

func judge(t *testing.T, sources []source) []verdict {
	verdicts := make([]verdict, len(sources))
	if *oracle == "" {
		for i, file := range sources {
			verdicts[i] = judgeGo(file)
		}
		return verdicts
	}
	var input bytes.Buffer
	for _, file := range sources {
		require.NoError(t, json.NewEncoder(&input).Encode(file))
	}
	words := strings.Fields(*oracle)
	cmd := exec.CommandContext(t.Context(), words[0], words[1:]...)
	cmd.Stdin, cmd.Stderr = &input, t.Output()
	output, err := cmd.Output()
	require.NoError(t, err)
	decoder := json.NewDecoder(bytes.NewReader(output))
	for i := range verdicts {
		require.NoError(t, decoder.Decode(&verdicts[i]))
	}
	return verdicts
}

// compareUses asks for each name that either side sees, as a search would. It keeps the definitions, since a tokenizer does.
func (s score) compareUses(file source, names []judgedName) {
	if names == nil {
		return
	}
	g, content := GrammarOf(*language), []byte(file.Text)
	want := map[string][]int{}
	for name := range Names(g, content) {
		want[file.Text[name.Start:name.End]] = nil
	}
	for _, name := range names {
		want[name.Name] = append(want[name.Name], name.Line)
	}
	for _, name := range slices.Sorted(maps.Keys(want)) {
		var got []int
		lines := lineCounter{text: content}
		for _, start := range startsOfUses(g, content, nil, name) {
			got = append(got, lines.lineAt(start))
		}
		slices.Sort(want[name])
		extra, lacking := withoutCommonStart(got, want[name])
		s.check("lines of a name", file.Path+" "+name, extra, lacking)
	}
}

func withoutCommonStart(a, b []int) (restOfA, restOfB []int) {
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	return a, b
}

// compareOutline takes the definitions that both sides have. `spur-lab rank` measures which those are.
func (s score) compareOutline(file source, symbols []judgedSymbol) {
	outline := map[judgedName]Symbol{}
	for _, symbol := range Outline(GrammarOf(*language), []byte(file.Text)) {
		outline[judgedName{symbol.Name, symbol.Line}] = symbol
	}
	for _, want := range symbols {
		got, found := outline[want.judgedName]
		if !found {
			continue
		}
		place := fmt.Sprintf("%s:%d %s", file.Path, want.Line, want.Name)
		s.check("end lines", place, got.EndLine, want.EndLine)
		if want.Kind != nil {
			s.check("kinds", place, got.Kind, *want.Kind)
		}
		if want.Parent != nil {
			s.check("parents", place, got.Parent, *want.Parent)
		}
	}
}

// BenchmarkUses reads each file of the corpus to its end.
func BenchmarkUses(b *testing.B) {
	var texts [][]byte
	var size int64
	for _, file := range readSources(b) {
		texts, size = append(texts, []byte(file.Text+"\nzqLast")), size+int64(len(file.Text))
	}
	g := GrammarOf(*language)
	for name, read := range map[string]func([]byte){
		"every token": func(content []byte) { NameAt(g, content, len(content)) },
		"skimming":    func(content []byte) { startsOfUses(g, content, nil, "zqLast") },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(size)
			for b.Loop() {
				for _, content := range texts {
					read(content)
				}
			}
		})
	}
}
