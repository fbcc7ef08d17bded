package follow

import (
	"bytes"
	"iter"
	"path"
	"regexp"
	"slices"
	"strings"
)

// In C and C++, a file sees what its includes declare. Spur knows no build, so an include under any #if counts.

var includeLine = regexp.MustCompile(`^#\s*(?:include|import)\s*(["<])([^">]+)`)

// include is a directive that names a header.
type include struct {
	path     string
	isQuoted bool
}

// includeMemory is the most that an include takes, beyond its text.
const includeMemory = 64

func (r *resolver) includesOf(file File) []include {
	found, isKnown := r.includes[file.fullName()]
	if isKnown {
		return found
	}
	text := r.readHeader(file)
	if !r.code.Hold(bytes.Count(text, []byte("#")) * includeMemory) {
		r.leftOut = true
		text = nil
	}
	r.code.Work(len(text), func() {
		for line := range bytes.Lines(text) {
			head := bytes.TrimLeft(line[:min(len(line), longestName)], " \t")
			if parts := includeLine.FindSubmatch(head); parts != nil {
				found = append(found, include{string(parts[2]), string(parts[1]) == `"`})
			}
		}
	})
	r.includes[file.fullName()] = found
	return found
}

func isHeader(file string) bool {
	return !slices.Contains([]string{".c", ".cc", ".cpp", ".cxx", ".c++", ".m", ".mm", ".cu"}, path.Ext(file))
}

// isPlainC reports a file that can't be C++. A header can.
func (s *syntax) isPlainC() bool { return path.Ext(s.Path) == ".c" }

// mostHeaders is how many are read to learn what one click's files include.
const mostHeaders = 32

// included yields the files that a file includes, the nearest first. It knows no build's flags, so it looks
// in the usual folders, and then in those around a file that may be meant.
func (r *resolver) included(s *source, meant File) iter.Seq[File] {
	return func(yield func(File) bool) {
		queue := []File{s.File}
		for i := 0; i < min(len(queue), mostHeaders) && s.Repo == r.home; i++ {
			for _, d := range r.includesOf(queue[i]) {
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

func (r *resolver) findHeader(from File, d include, meant File) (file File, exists bool) {
	roots := []string{folderOf(meant.Path)}
	if root, endsSo := strings.CutSuffix(meant.Path, "/"+d.path); endsSo {
		roots[0] = root
	}
	if d.isQuoted {
		roots = []string{folderOf(from.Path), folderOf(from.Path) + "..", "src", roots[0]}
	} else if mayBeStandard := !strings.Contains(d.path, "/"); mayBeStandard {
		roots = nil
	}
	for _, root := range append(roots, "include", "") {
		if len(r.paths) >= mostPaths {
			break
		}
		if found := r.locate(path.Join("/", root, d.path)[1:]); len(found) > 0 {
			return found[0].File, true
		}
	}
	return File{}, false
}

// seesInC reports whether a use is known to mean a definition in another file: that file is included, or a prototype is.
func (r *resolver) seesInC(u use, t target) bool {
	isLinked := !t.isPrivate() && !isHeader(t.in.Path)
	if isLinked && u.in.hasPrototype(u) {
		return true
	}
	for header := range r.included(u.in, t.in.File) {
		if header.Path == t.in.Path {
			return true
		}
		mayDeclare := isLinked && bytes.Contains(r.readHeader(header), []byte(u.name))
		if mayDeclare && slices.ContainsFunc(r.open([]Hit{{File: header}}), func(s *source) bool { return s.hasPrototype(u) }) {
			return true
		}
	}
	return false
}

// hasPrototype reports whether a file declares a function or a variable that it doesn't define.
func (s *source) hasPrototype(u use) bool {
	tries := 0
	for i := range s.list {
		if !s.is(i, u.name) || !s.isBare(i) || typeBefore(s, i) == none {
			continue
		}
		declares := s.kind(i+1) == '(' && s.enclosing(i) == nil || target{s, &declaration{name: i}}.hasModifier("extern")
		if declares {
			return true
		}
		tries++
		if tries == mostNamesakes {
			break
		}
	}
	return false
}
