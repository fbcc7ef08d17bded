package follow

import (
	"bytes"
	"iter"
	"path"
	"regexp"
	"slices"
	"strings"
)

// In C and C++, a file sees what its includes declare. What depends on an #if depends on the build, and is no proof.

var directiveLine = regexp.MustCompile(`^#\s*(\w+)\s*(?:(["<])([^">]+)|(?:!\s*defined[ (]*)?(\w*))`)

// directive is a line of the preprocessor.
type directive struct {
	offset         int
	name, argument string
	isQuoted       bool
}

func directivesOf(text []byte) iter.Seq[directive] {
	return func(yield func(directive) bool) {
		offset := 0
		for line := range bytes.Lines(text) {
			head := bytes.TrimLeft(line[:min(len(line), longestName)], " \t")
			found := directiveLine.FindSubmatch(head)
			if found != nil && !yield(directive{offset, string(found[1]), string(found[3]) + string(found[4]), string(found[2]) == `"`}) {
				return
			}
			offset += len(line)
		}
	}
}

// branches follows the conditionals of a text. A header's guard isn't one, nor is a test for C++.
type branches struct {
	// open has the offset of the innermost branch that counts, for each #if that hasn't ended. It is 0 if there is none.
	open []int
	// guard is the macro that the first directive tests, if that is the latest.
	guard string
	begun bool
}

func (b *branches) follow(d directive) {
	last, guard := len(b.open)-1, b.guard
	b.guard = ""
	switch {
	case strings.HasPrefix(d.name, "if") && d.argument == "__cplusplus":
		b.open = append(b.open, b.current())
	case strings.HasPrefix(d.name, "if"):
		if !b.begun && d.name != "ifdef" {
			b.guard = d.argument
		}
		b.open, b.begun = append(b.open, d.offset+1), true
	case last < 0:
	case d.name == "define" && d.argument == guard:
		b.open[last] = 0
	case strings.HasPrefix(d.name, "el"):
		b.open[last] = d.offset + 1
	case d.name == "endif":
		b.open = b.open[:last]
	}
}

func (b *branches) current() int {
	if len(b.open) == 0 {
		return 0
	}
	return b.open[len(b.open)-1]
}

// preprocessed is what a file's directives say.
type preprocessed struct {
	// includes are those that every build has.
	includes []directive
	// turns has the innermost branch from each offset on.
	turns []turn
	// ends has the offset at which each branch ends.
	ends map[int]int
}

type turn struct{ offset, branch int }

// directiveMemory is the most that a directive takes in a preprocessed, beyond its text.
const directiveMemory = 128

func (r *resolver) preprocess(file File, text []byte) *preprocessed {
	if known := r.preprocessed[file.fullName()]; known != nil {
		return known
	}
	p, b := &preprocessed{ends: map[int]int{}}, branches{begun: !isHeader(file.Path)}
	r.preprocessed[file.fullName()] = p
	if !r.code.Hold(bytes.Count(text, []byte("#")) * directiveMemory) {
		r.leftOut = true
		return p
	}
	r.code.Work(len(text), func() {
		for d := range directivesOf(text) {
			if d.name == "endif" || strings.HasPrefix(d.name, "el") {
				p.ends[b.current()] = d.offset
			}
			b.follow(d)
			p.turns = append(p.turns, turn{d.offset, b.current()})
			if (d.name == "include" || d.name == "import") && b.current() == 0 {
				p.includes = append(p.includes, d)
			}
		}
	})
	return p
}

// isConditional reports whether a build may lack one token, though it has a use.
func (r *resolver) isConditional(s *source, at int, u use) bool {
	p := r.preprocess(s.File, s.text)
	after, _ := slices.BinarySearchFunc(p.turns, int(s.at(at).start), func(t turn, offset int) int { return t.offset - offset })
	if after == 0 || p.turns[after-1].branch == 0 {
		return false
	}
	branch, used := p.turns[after-1].branch, int(s.at(u.at).start)
	return s != u.in || used < branch || used > p.ends[branch]
}

func isHeader(file string) bool {
	return !slices.Contains([]string{".c", ".cc", ".cpp", ".cxx", ".c++", ".m", ".mm", ".cu"}, path.Ext(file))
}

// isPlainC reports a file that can't be C++. A header can.
func (s *source) isPlainC() bool { return path.Ext(s.Path) == ".c" }

// mostHeaders is how many are read to learn what one click's files include.
const mostHeaders = 32

// included yields the files that a file includes in every build, the nearest first. It knows no build's flags, so it looks
// in the usual folders, and then in those around a file that may be meant.
func (r *resolver) included(s *source, meant File) iter.Seq[File] {
	return func(yield func(File) bool) {
		queue := []File{s.File}
		for i := 0; i < min(len(queue), mostHeaders) && s.Repo == r.home; i++ {
			for _, d := range r.preprocess(queue[i], r.readHeader(queue[i])).includes {
				file, exists := r.findHeader(queue[i], d, meant)
				if !exists || slices.ContainsFunc(queue, func(seen File) bool { return seen.Path == file.Path }) {
					continue
				}
				if !yield(file) {
					return
				}
				queue = append(queue, file)
			}
		}
	}
}

func (r *resolver) readHeader(file File) []byte {
	if _, isKnown := r.texts[file.fullName()]; !isKnown && len(r.texts) >= len(r.sources)+mostHeaders {
		return nil
	}
	return r.read(file)
}

func (r *resolver) findHeader(from File, d directive, meant File) (file File, exists bool) {
	roots := []string{folderOf(meant.Path)}
	if root, endsSo := strings.CutSuffix(meant.Path, "/"+d.argument); endsSo {
		roots[0] = root
	}
	if d.isQuoted {
		roots = []string{folderOf(from.Path), folderOf(from.Path) + "..", "src", roots[0]}
	} else if mayBeStandard := !strings.Contains(d.argument, "/"); mayBeStandard {
		roots = nil
	}
	for _, root := range append(roots, "include", "") {
		if len(r.paths) >= mostPaths {
			break
		}
		if found := r.locate(path.Join("/", root, d.argument)[1:]); len(found) > 0 {
			return found[0].File, true
		}
	}
	return File{}, false
}

// seesInC reports whether a use is known to mean a definition in another file: that file is included, or a prototype is.
func (r *resolver) seesInC(u use, t target) bool {
	isLinked := !t.isPrivate() && !isHeader(t.in.Path)
	if isLinked && r.hasPrototype(u.in, u) {
		return true
	}
	for header := range r.included(u.in, t.in.File) {
		if header.Path == t.in.Path {
			return true
		}
		mayDeclare := isLinked && bytes.Contains(r.readHeader(header), []byte(u.name))
		if mayDeclare && slices.ContainsFunc(r.open([]Hit{{File: header}}), func(s *source) bool { return r.hasPrototype(s, u) }) {
			return true
		}
	}
	return false
}

// hasPrototype reports whether a file declares a function or a variable that it doesn't define.
func (r *resolver) hasPrototype(s *source, u use) bool {
	tries := 0
	for i := range s.list {
		if !s.is(i, u.name) || !s.isBare(i) || typeBefore(s, i) == none {
			continue
		}
		declares := s.kind(i+1) == '(' && s.enclosing(i) == nil || target{s, &declaration{name: i}}.hasModifier("extern")
		if declares && !r.isConditional(s, i, u) {
			return true
		}
		tries++
		if tries == mostNamesakes {
			break
		}
	}
	return false
}

// mayPassOver reports whether a use of C may not mean a definition that it sees. A macro may come later, be defined
// anew, or need arguments. Another overload of C++ may have only its prototype here.
func (u use) mayPassOver(t target) bool {
	s := u.in
	switch {
	case !t.isMacro:
		arguments := s.countItems(s.pastTypeArguments(u.at))
		return u.position == asCall && t.role == function && !s.isPlainC() && (!t.takes(arguments) || s.declaresOverload(t, arguments))
	case t.in.isBefore(t.name, "(") && u.position != asCall && s.kind(u.at) != embedded:
		return true
	case t.in != s:
		return bytes.Contains(s.text, []byte("undef "+u.name))
	case t.name > u.at:
		return true
	}
	between := s.text[s.at(t.name).start:s.at(u.at).start]
	return bytes.Contains(between, []byte("undef "+u.name)) || bytes.Contains(between, []byte(`#include "`))
}

// declaresOverload reports whether a file has a prototype that is called as a function is, and takes so many arguments of other types.
func (s *source) declaresOverload(of target, arguments int) bool {
	name := of.in.spelling(of.name)
	for i := range s.list {
		if !s.is(i, name) || s.kind(i+1) != '(' || !s.isBare(i) || typeBefore(s, i) == none {
			continue
		}
		other := target{s, newDeclaration(i, function, visibility{})}
		if other.takes(arguments) && !slices.Equal(other.signature(), of.signature()) {
			return true
		}
	}
	return false
}
