package follow

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/symbols"
)

// A path only suggests which file an import means. The proof is the package or the namespace that the file declares.

// namespace is a run of tokens whose names are declared under a path, in which each part follows a dot.
type namespace struct {
	path     string
	from, to int
}

// mostNamespaces bounds the work for each name.
const mostNamespaces = 256

var swiftModule = regexp.MustCompile(`(?:^|/)(?:Sources|Tests)/([^/]+)/`)

func declareNamespaces(s *source) {
	top := namespace{to: len(s.list)}
	if found := swiftModule.FindStringSubmatch(s.Path); found != nil && s.grammar == symbols.Swift {
		top.path = "." + found[1]
	}
	if s.grammar == symbols.Rust {
		top.path = rustModuleOf(s.File)
	}
	s.namespaces = []namespace{top}
	for i := range s.list {
		if !s.isBare(i) || !s.is(i, s.namespaceKeyword) || s.kind(i+1) != word || s.is(i-1, "using", "inline") || s.is(i+1, "object") {
			continue
		}
		if len(s.namespaces) == mostNamespaces {
			s.steps = -1
			return
		}
		end := s.lastPart(i+1) + 1
		n := namespace{dottedPath(s, s.namespaceAt(i), i+1, end), end, len(s.list)}
		if s.grammar == symbols.PHP { // Its namespaces don't nest.
			n.path = dottedPath(s, "", i+1, end)
		}
		if s.kind(end) == '{' {
			n.to = s.partner(end)
		} else if s.grammar == symbols.Rust {
			continue
		}
		s.namespaces = append(s.namespaces, n)
	}
}

// rustModuleOf returns the path that Cargo's layout gives a file. It begins with the crate's folder. A file outside src is a crate of its own.
func rustModuleOf(file File) string {
	whole := file.repoName() + "/" + strings.TrimSuffix(file.Path, ".rs")
	src := strings.LastIndex(whole, "/src/")
	if src < 0 {
		return "." + strings.ReplaceAll(whole, ".", "_")
	}
	within := strings.TrimSuffix(whole[src+len("/src"):], "/mod")
	if within == "/lib" || within == "/main" {
		within = ""
	}
	return "." + strings.NewReplacer("-", "_", ".", "_", "/", ".").Replace(path.Base(whole[:src])+within)
}

func (s *source) namespaceAt(at int) string {
	for _, n := range slices.Backward(s.namespaces) {
		if n.from <= at && at < n.to {
			return n.path
		}
	}
	return ""
}

func parentPath(dotted string) string { return dotted[:max(0, strings.LastIndex(dotted, "."))] }

// home returns the path of the namespace or the type that a declaration is directly in.
func (t target) home() string {
	const deepest = 8
	owners, d := "", t.declaration
	for range deepest {
		if d == nil || d.owner == "" {
			break
		}
		owners, d = "."+d.owner+owners, t.in.declaredAt(d.parent)
	}
	return t.in.namespaceAt(t.name) + owners
}

// names reports whether a module, as a file spells it, is the one with a full path.
func (s *source) names(m *module, full string) bool {
	own := s.namespaceAt(m.at)
	if s.grammar == symbols.Rust {
		return m.path == full || rustPath(own, m.path) == full
	}
	start, endsSo := strings.CutSuffix(full, m.path)
	return endsSo && (start == "" || start == own || s.nestsNamespaces && strings.HasPrefix(own, start+"."))
}

// rustPath returns the full path of one that is written in a module.
func rustPath(full, written string) string {
	for part := range strings.SplitSeq(written, ".") {
		switch part {
		case "", "self":
		case "super":
			full = parentPath(full)
		case "crate":
			crate, _, _ := strings.Cut(strings.TrimPrefix(full, "."), ".")
			full = "." + crate
		default:
			full += "." + part
		}
	}
	return full
}

// reach says how directly a bare name at a token can mean something under a path. Greater hides less, and zero is not at all.
func (s *source) reach(at int, full string) int {
	own := s.namespaceAt(at)
	if own == full || s.nestsNamespaces && strings.HasPrefix(own, full+".") {
		return 2 + len(full)
	}
	return count(slices.ContainsFunc(s.wildcards[:min(len(s.wildcards), mostNamespaces)], func(m *module) bool {
		return s.around(m.at) < at && at < s.endOfGroup(m.at) && s.names(m, full)
	}))
}
