package oracle

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

// names occur in no word of the generator's, and only in Source's few kinds of line. So the oracle
// knows all their definitions and uses without a parser. They differ from each other in case or by a suffix.
var names = []string{"OpenWidget", "openWidget", "OpenWidgets", "drainQueue"}

// definition is the one form in which Source defines a name. It means nothing in the generator's other languages.
var definition = regexp.MustCompile(`^var (\w+) int$`)

// usePrefix begins the one form in which Source uses a name.
const usePrefix = "var _ = "

// Source returns a file that defines, uses or mentions some names, and has mark in a comment.
func (g Generator) Source(mark string) string {
	lines := []string{"// " + mark}
	for range 1 + g.IntN(5) {
		name := Pick(g, names...)
		lines = append(lines, Pick(g, "var "+name+" int", "// see "+name+" here", "// see "+name, "// re"+name+"ed",
			usePrefix+name, usePrefix+name+" // "+name, usePrefix+`" `+name+` "`))
	}
	return strings.Join(lines, "\n") + "\n"
}

// SourcePath returns a path that is often in Go, and sometimes called by a name.
func (g Generator) SourcePath() string {
	return Pick(g, folders...) + Pick(g, Pick(g, names...), "w1", "w2") + Pick(g, ".go", Pick(g, extensions...))
}

// NameTerm returns a search for a name, its definitions or its uses. The last two must not be put
// under OR or NOT, since Lines knows no file's language.
func (g Generator) NameTerm() Node {
	name := Pick(g, names...)
	inGo := And(Term(OpUses, name), Term(OpLanguage, "go")) // Source's comments are code in other languages.
	term := Pick(g, Term(OpText, name), Term(OpText, name), inGo, Term(OpSymbol, name), Regex(OpSymbol, "^"+name+`\w*$`))
	term.Variant = g.OneIn(3)
	return term
}

// Name returns the name that a query of a scope and one NameTerm looks for, or "" for any other query.
func (q Query) Name() string {
	kids := q.Root.Kids
	if q.ExactCase || q.NewestFirst || q.Root.Op != OpAnd || len(kids) != 2 || kids[1].Regex || !slices.Contains(names, kids[1].Value) {
		return ""
	}
	return kids[1].Value
}

// definedBy returns the name that a line of Go defines, and where it starts.
func definedBy(line string) (name string, start int) {
	match := definition.FindStringSubmatchIndex(line)
	if match == nil {
		return "", 0
	}
	return line[match[2]:match[3]], match[2]
}

// useIn returns where a line of Go uses a name, if it does.
func useIn(line, name string) (start int, ok bool) {
	code, _, _ := strings.Cut(line, " //")
	return len(usePrefix), code == usePrefix+name
}

// Defines reports whether a line of the file at this path defines the name, in any case.
func Defines(file, line, name string) bool {
	defined, _ := definedBy(line)
	return Language(file) == "Go" && strings.EqualFold(defined, name)
}

// Rank is the part of a result's place in the order that no setting of a repository changes. Less is earlier.
type Rank int

// The classes of a match, best first. Each but the last is followed by its twin in another case.
const (
	classDefines  = 0
	classFileName = 2
	classWord     = 4
	classOther    = 6
)

// The roles of a file, best first.
const (
	roleSource = iota
	roleTest
	roleVendored
	roleCount
)

// RankOf returns the rank of one location in a search for a name.
func RankOf(name, file string, text *Text) Rank {
	class := classOther
	consider := func(found string, candidate int) {
		if found == name {
			class = min(class, candidate)
		} else if strings.EqualFold(found, name) {
			class = min(class, candidate+1)
		}
	}
	stem, _, _ := strings.Cut(path.Base(file), ".")
	consider(stem, classFileName)
	for _, line := range text.Lines {
		defined, _ := definedBy(line)
		if Language(file) == "Go" {
			consider(defined, classDefines)
		}
		for word := range strings.FieldsSeq(line) {
			consider(word, classWord)
		}
	}
	role := roleSource
	if strings.HasPrefix(file, "test/") {
		role = roleTest
	} else if strings.HasPrefix(file, "vendor/") {
		role = roleVendored
	}
	return Rank(class*roleCount + role)
}

func (r Rank) String() string {
	classes := []string{"definition", "definition in another case", "file name", "file name in another case", "word", "word in another case", "substring"}
	return classes[r/roleCount] + []string{" in source", " in a test", " in a vendored file"}[r%roleCount]
}
