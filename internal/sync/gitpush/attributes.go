package gitpush

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

const attributesFile = ".gitattributes"

func isAttributesFile(f file) bool { return path.Base(f.path) == attributesFile }

// readAttributes returns the Linguist attributes of those files of a change that have any.
//
// Git evaluates them, in a scratch repository that holds only the commit's .gitattributes files.
// So a bare repository and a plain folder work alike, and no uncommitted or personal rule counts.
func readAttributes(ctx context.Context, source tree, change change) (map[string]api.Attributes, error) {
	rules, err := loadRules(ctx, source, change.rules)
	if err != nil || len(rules) == 0 {
		return nil, err
	}
	scratch, err := newScratch(ctx)
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(workTree(scratch))
	if err := writeRules(workTree(scratch), rules); err != nil {
		return nil, err
	}
	return checkAttributes(ctx, scratch, change.files)
}

// loadRules returns the .gitattributes among files, by path. It returns none unless one speaks of Linguist.
func loadRules(ctx context.Context, source tree, files iter.Seq2[file, error]) (map[string][]byte, error) {
	if files == nil {
		return nil, nil
	}
	var found []file
	for f, err := range files {
		if err != nil {
			return nil, err
		}
		if f.kind == regular && isAttributesFile(f) {
			found = append(found, f)
		}
	}
	if len(found) == 0 {
		return nil, nil
	}
	rules, matter := map[string][]byte{}, false
	for f, err := range source.read(ctx, each(found), func(file) bool { return true }) {
		if err != nil {
			return nil, err
		}
		rules[f.path] = plainRules(f.content)
		matter = matter || bytes.Contains(rules[f.path], []byte("linguist-"))
	}
	if !matter {
		return nil, nil
	}
	return rules, nil
}

func each[T any](all []T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, one := range all {
			if !yield(one, nil) {
				return
			}
		}
	}
}

func checkAttributes(ctx context.Context, scratch git.Repo, files iter.Seq2[file, error]) (map[string]api.Attributes, error) {
	scratch.Env = append(scratch.Env, "GIT_FLUSH=0")
	cmd := scratch.Command(ctx, "check-attr", "--stdin", "-z", "linguist-generated", "linguist-vendored", "linguist-language")
	cmd.Dir = workTree(scratch)
	in, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := start(cmd)
	if err != nil {
		return nil, err
	}
	var writer errgroup.Group
	writer.Go(func() error {
		defer in.Close()
		return writePaths(in, files)
	})
	attributes, readErr := parseAttributes(out)
	return attributes, errors.Join(cmd.Wait(), writer.Wait(), readErr)
}

func writePaths(w io.Writer, files iter.Seq2[file, error]) error {
	buffered := bufio.NewWriterSize(w, pipeBuffer)
	for f, err := range files {
		if err != nil {
			return err
		}
		if f.kind != deleted {
			fmt.Fprintf(buffered, "%s\x00", f.path) // Flush reports a failure.
		}
	}
	return buffered.Flush()
}

// parseAttributes reads "PATH\0ATTRIBUTE\0VALUE\0" to the end.
func parseAttributes(out *bufio.Reader) (map[string]api.Attributes, error) {
	all := map[string]api.Attributes{}
	for {
		var record [3]string
		for i := range record {
			var err error
			record[i], err = field(out)
			if errors.Is(err, io.EOF) {
				return all, nil // If git died, its exit status says so.
			} else if err != nil {
				return nil, err
			}
		}
		name, attribute, value := record[0], record[1], record[2]
		if value == "unspecified" {
			continue
		}
		attributes := all[name]
		on := value != "unset" && value != "false"
		switch {
		case attribute == "linguist-generated":
			attributes.Generated = &on
		case attribute == "linguist-vendored":
			attributes.Vendored = &on
		case on && value != "set" && utf8.ValidString(value): // JSON can't carry any other, and no language has such a name.
			attributes.Language = value
		}
		all[name] = attributes
	}
}
