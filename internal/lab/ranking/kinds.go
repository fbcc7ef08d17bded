package ranking

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// ctagsLine is a line of Ctags's output.
type ctagsLine struct {
	Name    string `json:"name"`
	File    int    `json:"path,string"`
	Line    int    `json:"line"`
	Kind    string `json:"kind"`
	Typeref string `json:"typeref"`
	// Scope names the tag that encloses this one.
	Scope     string `json:"scope"`
	ScopeKind string `json:"scopeKind"`
}

var (
	identifier = regexp.MustCompile(`^[\pL_$][\pL\pN_$:.+@-]*[?!=]?$`)
	classWord  = regexp.MustCompile(`\b(?:class|function)\b`)
	allCaps    = regexp.MustCompile(`^_*[A-Z][A-Z0-9_]+$`)
)

// haveGlobals are the parsers that tell a global variable from a local one.
var haveGlobals = []string{"C", "C++", "Go", "Python"}

// tag says whether Ctags reported a definition with a name, and whether Spur must find it. source is the tag's line.
func (c ctagsLine) tag(parser string, source []byte) (tag Tag, isDefinition bool) {
	tag = Tag{Name: c.plainName(parser), Kind: c.Kind, Line: c.Line, Scope: c.Scope, ScopeKind: c.ScopeKind}
	tag.Global = (c.Kind == "variable" || c.Kind == "var") && (c.Scope == "" || c.ScopeKind == "package") && slices.Contains(haveGlobals, parser)
	isNamed := identifier.MatchString(tag.Name) || parser == "Kotlin" && tag.Name != c.Name // Backquotes may hold anything.
	if !isNamed || tag.Name == "_" || c.isKnownMistake(parser, source) {
		return tag, false
	}
	if parser == "JavaScript" && c.Kind == "class" && !c.makesClass(source) {
		return tag, true // Spur may find it, but needn't.
	}
	switch c.Kind {
	case "function", "func", "method", "methodSpec", "singletonMethod", "generator", "getter", "setter", "macro", "define",
		"class", "struct", "union", "enum", "interface", "trait", "object", "annotation", "typedef", "type", "talias", "typealias",
		"const", "enumerator", "enumConstant":
		tag.Required = true
	case "accessor": // Ruby's attr_accessor :name is one place, though it makes name= too.
		tag.Required = tag.Name == c.Name
	case "module": // In other languages, this is a namespace.
		tag.Required = true
		return tag, parser == "Ruby"
	case "alias": // In PHP, this is an import.
		tag.Required = true
		return tag, parser != "PHP"
	case "constant": // In these languages, Ctags says so of every local const or val too.
		tag.Required = parser != "JavaScript" && parser != "TypeScript" && parser != "Kotlin" || allCaps.MatchString(c.Name)
	case "member": // Python's methods, and other languages' fields
		tag.Required = parser == "Python"
	case "variable", "field": // These languages have no kind for constants, which are in capitals.
		tag.Required = (parser == "Python" || parser == "Java" || parser == "C#") && allCaps.MatchString(c.Name)
	case "var", "property":
	default:
		return tag, false
	}
	return tag, true
}

// makesClass is false for a use such as Name.prototype.method, and for an object, which Ctags calls a class before version 6.
func (c ctagsLine) makesClass(source []byte) bool {
	return classWord.Match(source) && !bytes.Contains(source, []byte(c.Name+".prototype"))
}

// plainName is the name as Spur delimits it.
func (c ctagsLine) plainName(parser string) string {
	switch {
	case parser == "C++": // ~Destructor
		return strings.TrimPrefix(c.Name, "~")
	case parser == "C#": // Interface.Method
		return c.Name[strings.LastIndexByte(c.Name, '.')+1:]
	case parser == "Kotlin":
		return strings.Trim(c.Name, "`")
	case c.Kind == "accessor":
		return strings.TrimSuffix(c.Name, "=")
	}
	return c.Name
}

// isArrayOfEnum reports whether Ctags took "enum E name[] = {A, B}" for an enum. It then takes A and B for its members.
func (c ctagsLine) isArrayOfEnum(source []byte) bool {
	return c.Kind == "enum" && bytes.Contains(source, []byte(c.Name+"["))
}

// isKnownMistake reports whether a tag is one of the imports and uses that Ctags regularly takes for definitions.
// It looks only at the tag and its line, never at what Spur found. docs/performance/ranking.md lists the cases.
func (c ctagsLine) isKnownMistake(parser string, source []byte) bool {
	has := func(s string) bool { return bytes.Contains(source, []byte(s)) }
	switch parser {
	case "C", "C++": // a macro's call before a block, such as TEST(a, b) { ... }
		return c.Kind == "function" && c.Typeref == "" && allCaps.MatchString(c.Name)
	case "Sh": // list=(), before Ctags 6
		return strings.HasSuffix(c.Name, "=")
	case "C#": // using Name = Imported.Name;
		return c.Kind == "typedef"
	case "Ruby": // local = Class.new
		return (c.Kind == "class" || c.Kind == "module") && c.Name[0] >= 'a' && c.Name[0] <= 'z'
	case "Kotlin": // the variable of a loop or a lambda, and a companion object without a name
		return c.Kind == "method" && !has("fun ") || c.Kind == "object" && !has(c.Name)
	case "JavaScript", "TypeScript":
		switch c.Kind {
		case "alias": // import type { Name }
			return !has("type "+c.Name+" =") && !has("type "+c.Name+"<")
		case "constant": // const { NAME } = require(...), and [NAME] within a value
			return allCaps.MatchString(c.Name) && !isAssigned(c.Name, source)
		}
		return c.Name == "exports" // module.exports = function
	}
	return false
}

// isAssigned reports whether a line has a name, and then = or : after any spaces.
func isAssigned(name string, source []byte) bool {
	return regexp.MustCompile(regexp.QuoteMeta(name) + `\s*[=:]`).Match(source)
}
