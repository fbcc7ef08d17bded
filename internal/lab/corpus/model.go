package corpus

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxSourceBytes bounds a model's memory, to about three times as much, and the time to learn it.
	maxSourceBytes = 64 << 20
	// maxSourceFile keeps a few huge generated files from being most of what is learned.
	maxSourceFile = 64 << 10
	// minLanguageBytes is the least text from which a language is written. With
	// less, it imitates the source's main language instead of repeating itself.
	minLanguageBytes = 4 << 20
	// minParts is the least vocabulary that gives files distinct names and text.
	minParts = 200
)

// Model writes text like the source that it learned from.
//
// It copies runs of real lines through a substitution cipher on the parts of
// identifiers (parse, Header). A package of files shares one key, so names
// repeat within it as they do in real code, and text compresses as real code
// does. Across packages the vocabulary grows without bound.
type Model struct {
	// Fingerprint differs between models that would write different text.
	Fingerprint string

	code  []*template // by language
	prose *template
	parts []string // lower case, commonest first
}

// sourceFile is the start of a real file.
type sourceFile struct {
	language int
	text     []byte
}

// GoSource returns the folder of Go's own source, the default to learn from.
func GoSource() (string, error) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("finding Go's source tree (name a folder of source instead): %w", err)
	}
	return filepath.Join(strings.TrimSpace(string(root)), "src"), nil
}

// Learn reads a folder of real source. Equal folders give equal models.
func Learn(dir string) (*Model, error) {
	files, err := readSource(os.DirFS(dir))
	if err != nil {
		return nil, fmt.Errorf("learning from %s: %w", dir, err)
	}
	words := countWords(files)
	m := &Model{parts: rankParts(words), code: make([]*template, len(languages))}
	if len(m.parts) < minParts {
		return nil, fmt.Errorf("%s has too little source code to learn from", dir)
	}
	planHoles(words, m.parts, len(files))

	sum := xxhash.New()
	m.prose = &template{}
	for i := range m.code {
		m.code[i] = &template{language: i}
	}
	for _, file := range files {
		_, _ = sum.WriteString(languages[file.language].extension)
		_, _ = sum.Write(file.text)
		m.code[file.language].add(file.text, words)
		m.prose.add(comments(file.text), words)
	}
	m.Fingerprint = fmt.Sprintf("%016x", sum.Sum64())

	largest := slices.MaxFunc(m.code, func(a, b *template) int { return len(a.text) - len(b.text) })
	for i, t := range m.code {
		if len(t.text) < minLanguageBytes {
			m.code[i] = largest
		}
	}
	if len(m.prose.text) == 0 {
		m.prose = largest
	}
	return m, nil
}

// readSource returns a sample of the source files, in path order, so that neighbours stay related.
func readSource(source fs.FS) ([]sourceFile, error) {
	var names []string
	var total uint64
	err := fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || languageOf(name) < 0 {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			names = append(names, name)
			total += uint64(min(info.Size(), maxSourceFile))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	var files []sourceFile
	for _, name := range names {
		if xxhash.Sum64String(name)%(total+1) > maxSourceBytes {
			continue
		}
		text, err := fs.ReadFile(source, name)
		if err != nil {
			return nil, err
		}
		text = text[:min(len(text), maxSourceFile)]
		text = text[:bytes.LastIndexByte(text, '\n')+1]
		if utf8.Valid(text) && !bytes.ContainsAny(text, "\x00\r\uFEFF") {
			files = append(files, sourceFile{languageOf(name), bytes.Clone(text)})
		}
	}
	return files, nil
}

func languageOf(name string) int {
	return slices.IndexFunc(languages, func(l language) bool { return l.extension == path.Ext(name) })
}

// comments returns the text of a file's line comments, which stands in for documentation.
func comments(text []byte) []byte {
	var prose []byte
	for line := range bytes.Lines(text) {
		if comment, ok := bytes.CutPrefix(line, []byte("// ")); ok {
			prose = append(prose, comment...)
		}
	}
	return prose
}

// word is an identifier or a number of the source.
type word struct {
	files    int
	lastFile int
	holes    []hole // with offsets into the word
}

func countWords(files []sourceFile) map[string]*word {
	words := map[string]*word{}
	for i, file := range files {
		for _, text := range Words(file.text) {
			w := words[string(text)]
			if w == nil {
				w = &word{lastFile: -1}
				words[string(text)] = w
			}
			if w.lastFile != i {
				w.files, w.lastFile = w.files+1, i
			}
		}
	}
	return words
}

func rankParts(words map[string]*word) []string {
	uses := map[string]int{}
	for text, w := range words {
		for _, part := range splitParts(text) {
			uses[strings.ToLower(part)] += w.files
		}
	}
	return slices.SortedFunc(maps.Keys(uses), func(a, b string) int {
		return cmp.Or(uses[b]-uses[a], cmp.Compare(a, b))
	})
}

// name returns a common word, for a folder, a file or an owner.
func (m *Model) name(s *stream) string {
	// The very commonest are words like "the", and the rarest aren't words.
	const skip, choices = 50, 4000
	return m.parts[skip+s.skewed(min(len(m.parts)-skip, choices))]
}
