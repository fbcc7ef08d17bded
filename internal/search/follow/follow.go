// Package follow finds the definitions of the name at a place in a file, with no compiler and no set-up.
//
// It works in two steps. First it resolves the name as a reader would (resolve.go): through the file's scopes, its imports and
// its package, and for a member through the type that its qualifier was declared with or made from. If that leads nowhere,
// or a step had no proof, it guesses too (guess.go): it ranks the definitions of that name by the qualifier, and by how near they are.
//
// An answer is sure only in Go, and only if no step was in doubt and no search or limit left a candidate out (lookups.go).
// In other languages, macros, builds, overloads and assignments decide more than tokens show. There the first definition is a best
// match. Nearer places that may declare the name (rivals.go) and its namesakes follow it.
//
// A file is a list of tokens (tokens.go) and of the declarations among them (source.go). language.go has a row for each language.
//
// The package is pure. It sees other files only through a Code, and its answer is a function of what that returns.
package follow

import (
	"slices"
	"unicode/utf8"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/search/symbols"
)

// Code is all that one caller can read, at one snapshot. A call that fails gives nothing, and the Code keeps the reason.
type Code interface {
	// Search returns the first files that match, and whether there are more.
	Search(Query) (hits []Hit, more bool)
	// Locate returns the file at a path of the click's repository, without its language. It is far cheaper than a search.
	Locate(path string) (file File, exists bool)
	// Read returns a file's decoded text, or nil.
	Read(File) []byte
	// Work calls do, which goes a few times through a text of so many bytes, once it is the caller's turn.
	Work(textBytes int, do func())
	// Hold reports whether so many more bytes may be used until Find returns.
	Hold(memory int) bool
}

// File is a path in a repository or in a ref, which goes by its long name.
type File struct {
	Repo, Commit, Path string
	Blob               blob.ID
	Language           string
}

// Hit is a file that matches a Query.
type Hit struct {
	File
	Lines []Line
}

// Line is a line of a file, or a window of a long one. Number counts from 1.
type Line struct {
	Number int
	Text   string
}

// Definition is a line that defines a name.
type Definition struct {
	File
	Line
}

// Answer says where a name is defined.
type Answer struct {
	// Name is empty if there is none at that place.
	Name string
	// Definitions has the likeliest first, and at most api.MaxDefinitions. More says that others were left out.
	Definitions []Definition
	More        bool
	// Sure says that scopes and imports lead to one definition. Otherwise the first is the best match.
	Sure bool
}

// Find returns the definitions of the name at a place in a file's decoded text.
func Find(code Code, file File, text []byte, place Place) Answer {
	var name symbols.Name
	code.Work(place.End, func() { name = place.nameIn(symbols.GrammarOf(file.Language), text) })
	if name.End == name.Start || name.End-name.Start > longestName || !utf8.Valid(text[name.Start:name.End]) {
		return Answer{}
	}
	clicked := click{name: string(text[name.Start:name.End]), isMember: name.Member, qualifier: string(name.Qualifier)}
	if !name.Member && languageOf(file).keywords[clicked.name] {
		return Answer{}
	}
	r := newResolver(code, file.Repo)
	r.platform = platformOf(file.Path)
	s := r.parse(file, text)
	at := s.tokenAt(name.Start)
	answer := Answer{Name: clicked.name}
	targets := r.resolveNearFirst(s, at)
	answer.Definitions = definitionsOf(targets)
	isResolved := len(targets) > 0 && r.hasProof()
	isProved := isResolved && s.grammar == symbols.Go
	answer.Sure, answer.More = isProved && len(answer.Definitions) == 1, r.leftOut && len(targets) > 0
	if !isProved && (clicked.isMember || !s.builtins[clicked.name]) && !s.namesPackage(at) {
		clicked.isResolved = isResolved
		clicked.isLocal = isResolved && targets[0].in == s && !isShared(targets[0].declaration)
		r.describe(&clicked, s, at)
		guessed, more := r.guess(s, clicked)
		answer.Definitions, answer.More = appendNew(answer.Definitions, guessed...), answer.More || more
	}
	if len(answer.Definitions) > api.MaxDefinitions {
		answer.Definitions, answer.More = answer.Definitions[:api.MaxDefinitions], true
	}
	return answer
}

// longestName is that of package symbols, which finds no definition of a longer one.
const longestName = 255

// definitionsOf returns the targets' lines, up to one more than an answer holds.
// Of a variable that is assigned several times, the first assignment is the definition.
func definitionsOf(targets []target) (definitions []Definition) {
	for i, t := range targets {
		if len(definitions) > api.MaxDefinitions {
			break
		}
		if i == 0 || !t.assigns(targets[i-1]) {
			definitions = appendNew(definitions, t.definition())
		}
	}
	return definitions
}

// assigns reports whether a target only gives an earlier one another value.
func (t target) assigns(earlier target) bool {
	mayRepeat := t.isAlsoUse || t.in.grammar == symbols.Python || t.in.grammar == symbols.JavaScript && t.owner == "" && earlier.role == variable
	return t.role == variable && mayRepeat && t.in == earlier.in && t.parent == earlier.parent && (t.scope == earlier.scope || t.owner != "")
}

// appendNew adds the lines that a list doesn't have, up to one more than an answer holds.
func appendNew(list []Definition, more ...Definition) []Definition {
	for _, d := range more {
		isSame := func(other Definition) bool { return other.fullName() == d.fullName() && other.Number == d.Number }
		if len(list) <= api.MaxDefinitions && !slices.ContainsFunc(list, isSame) {
			list = append(list, d)
		}
	}
	return list
}

// hasProof reports whether every step so far followed from the language's rules, with nothing left out.
func (r *resolver) hasProof() bool {
	for _, s := range r.sources {
		if s.steps < 0 {
			return false
		}
	}
	return !r.leftOut && !r.isDoubtful
}
