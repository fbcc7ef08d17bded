// Package ranking measures how well definitions are found and ranked, with Universal Ctags as the judge.
package ranking

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/lab/bench"
	"github.com/spur-search/spur/internal/search/linguist"
)

// File is a distinct content, with what Ctags says of it.
type File struct {
	bench.File
	// Language is Linguist's name for it.
	Language string
	// Parser is the parser of Ctags that read it, or empty if none did.
	Parser string
	Tags   []Tag
	// IsOwnSource marks a file that Ctags read, and that is no test, copy or generated code.
	IsOwnSource bool
}

// Tag is a definition that Ctags reports.
type Tag struct {
	Name, Kind string
	Line       int
	// Required marks a function, method, type, class, macro or constant. Other tags, such as variables and
	// fields, needn't be found, but aren't wrong.
	Required bool
	// Global marks a variable that is in no function or type.
	Global bool
	// Scope is the full name of what encloses it, and ScopeKind the kind of that.
	Scope, ScopeKind string
}

// parsers names the parser of Ctags for each of Linguist's languages.
var parsers = map[string]string{
	"C": "C", "C++": "C++", "C#": "C#", "Go": "Go", "Java": "Java", "Kotlin": "Kotlin", "JavaScript": "JavaScript",
	"TypeScript": "TypeScript", "Python": "Python", "Ruby": "Ruby", "PHP": "PHP", "Rust": "Rust", "Shell": "Sh",
}

// Judge runs the program ctags on the files whose languages it shares with Spur.
func Judge(ctx context.Context, ctags string, contents []bench.File) ([]*File, error) {
	dir, err := os.MkdirTemp("", "spur-ctags-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)

	files := make([]*File, len(contents))
	byParser := map[string][]*File{}
	for i, content := range contents {
		class := linguist.NewFile(content.Text).Classify(content.Path)
		file := &File{File: content, Language: class.Language}
		file.Parser = parsers[file.Language]
		if file.Parser == "C" && path.Ext(file.Path) == ".h" {
			file.Parser = "C++" // as Ctags itself chooses
		}
		if file.Parser != "" {
			byParser[file.Parser] = append(byParser[file.Parser], file)
		}
		file.IsOwnSource = file.Parser != "" && !class.Test && !class.Vendored && !class.Generated
		files[i] = file
	}

	const filesPerRun = 100
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, alike := range byParser {
		for batch := range slices.Chunk(alike, filesPerRun) {
			group.Go(func() error { return runCtags(ctx, ctags, dir, batch) })
		}
	}
	return files, group.Wait()
}

// runCtags tags files that have one parser. It gives Ctags their decoded text, which is what Spur reads.
func runCtags(ctx context.Context, ctags, parent string, files []*File) error {
	dir, err := os.MkdirTemp(parent, "")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	args := []string{"--quiet", "--options=NONE", "--output-format=json", "--fields=NFnKstp", "--extras=-{anonymous}{subparser}",
		"--sort=no", "--language-force=" + files[0].Parser, "-f", "-"}
	for i, file := range files {
		args = append(args, strconv.Itoa(i))
		if err := os.WriteFile(filepath.Join(dir, strconv.Itoa(i)), file.Text, 0o600); err != nil {
			return err
		}
	}
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, ctags, args...)
	cmd.Dir, cmd.Stderr = dir, &complaints
	output, err := cmd.Output()
	if err != nil {
		return fmt.Errorf("running Universal Ctags, which --ctags names: %w %.300s", err, complaints.Bytes())
	}
	sources := make([][][]byte, len(files))
	for i, file := range files {
		sources[i] = bytes.Split(file.Text, []byte("\n"))
	}
	var array ctagsLine // the last array that was taken for an enum
	for line := range bytes.Lines(output) {
		var reported ctagsLine
		if err := json.Unmarshal(line, &reported); err != nil {
			return fmt.Errorf("reading the output of %s: %w", ctags, err)
		}
		if reported.File < 0 || reported.File >= len(files) {
			return fmt.Errorf("%s tagged a file that it wasn't given: %.300s", ctags, line)
		}
		file := files[reported.File]
		var source []byte
		lines := sources[reported.File]
		if reported.Line >= 1 && reported.Line <= len(lines) {
			source = lines[reported.Line-1]
		}
		if reported.isArrayOfEnum(source) {
			array = reported
			continue
		}
		if reported.Kind == "enumerator" && array.Name != "" && reported.File == array.File && strings.HasSuffix(reported.Scope, array.Name) {
			continue
		}
		tag, isDefinition := reported.tag(file.Parser, source)
		if isDefinition && !file.isTaggedAgain(tag, source) {
			file.Tags = append(file.Tags, tag)
		}
	}
	return nil
}

// isTaggedAgain reports the second of the two tags that Ctags gives JavaScript's "a.name = function name() {}".
func (f *File) isTaggedAgain(tag Tag, source []byte) bool {
	if f.Parser != "JavaScript" || len(f.Tags) == 0 {
		return false
	}
	last := f.Tags[len(f.Tags)-1]
	return last.Name == tag.Name && last.Line == tag.Line && last.Required && bytes.Contains(source, []byte("function "+tag.Name))
}
