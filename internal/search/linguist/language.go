package linguist

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/go-enry/go-enry/v2"
	"github.com/go-enry/go-enry/v2/data"
)

// nameKind is all that the choice of a language takes from a path.
type nameKind struct {
	// filename is set if Linguist lists the whole name, as it does Makefile.
	filename string
	// extension is the longest one that Linguist lists, and last what follows the last dot. Both are in lower case.
	extension, last string
	manpage         bool
	// capitalC is for .C and .H, which mean C++ where .c and .h mean C.
	capitalC bool
}

func kindOf(path string) nameKind {
	var kind nameKind
	name := filepath.Base(path)
	if _, listed := data.LanguagesByFilename[name]; listed {
		kind.filename = name
	}
	kind.capitalC = strings.HasSuffix(name, ".C") || strings.HasSuffix(name, ".H")
	name = strings.ToLower(name)
	for i := range len(name) {
		if name[i] == '.' && data.LanguagesByExtension[name[i:]] != nil {
			kind.extension, kind.last = name[i:], filepath.Ext(name)
			return kind
		}
	}
	kind.manpage = enry.GetLanguagesByManpage(name, nil, nil) != nil
	// Manual pages have any number of extensions, and each kind costs a reading of the text.
	if kind.manpage && heuristics()[filepath.Ext(name)] != nil {
		kind.last = filepath.Ext(name)
	}
	return kind
}

func (f *File) language(path string) string {
	kind := kindOf(path)
	language, known := f.languages[kind]
	if !known {
		language = f.chooseLanguage(kind)
		f.languages[kind] = language
	}
	return language
}

// chooseLanguage takes Linguist's evidence in its order, until one language is left.
func (f *File) chooseLanguage(kind nameKind) string {
	text := f.ends[:min(len(f.ends), consideredBytes)]
	var candidates []string
	for _, evidence := range []func() []string{
		f.modeline,
		func() []string { return data.LanguagesByFilename[kind.filename] },
		func() []string { return byShebang(kind, text) },
		func() []string { return byExtension(kind) },
		func() []string { return enry.GetLanguagesByXML("", text, candidates) },
		func() []string { return heuristics()[kind.last].Match(text) },
		func() []string { return mainAmong(kind.extension, candidates) },
		func() []string { return byTokens(text, candidates) },
	} {
		if found := evidence(); len(found) > 0 {
			candidates = found
		}
		if len(candidates) == 1 {
			break
		}
	}
	if len(candidates) == 0 {
		return ""
	}
	return candidates[0]
}

// byShebang ignores a shell or node at the top of a file whose extension names another
// programming language. Those only launch it, as in a TypeScript command or a Tcl script.
func byShebang(kind nameKind, text []byte) []string {
	found := enry.GetLanguagesByShebang("", text, nil)
	if !slices.Equal(found, []string{"Shell"}) && !slices.Equal(found, []string{"JavaScript"}) {
		return found
	}
	named := data.LanguagesByExtension[kind.extension]
	if main := mainAmong(kind.extension, named); main != nil && !slices.Contains(named, found[0]) && enry.GetLanguageType(main[0]) == enry.Programming {
		return nil
	}
	return found
}

func byExtension(kind nameKind) []string {
	switch {
	case kind.capitalC:
		return []string{"C++"}
	case kind.manpage:
		return []string{"Roff Manpage", "Roff"}
	default:
		return data.LanguagesByExtension[kind.extension]
	}
}

// mainLanguages gives the language that nearly all files with a shared extension are in. It wins
// unless a rule recognizes another, since the statistical classifier often misjudges a short file.
// An extension with two common uses, such as .m or .v, has none.
var mainLanguages = map[string]string{
	".as": "ActionScript", ".asm": "Assembly", ".cfg": "INI", ".cs": "C#", ".cue": "CUE", ".ex": "Elixir", ".f": "Fortran",
	".for": "Fortran", ".frag": "GLSL", ".fs": "F#", ".fx": "HLSL", ".gd": "GDScript", ".h": "C", ".hh": "C++", ".html": "HTML",
	".jq": "jq", ".json": "JSON", ".lisp": "Common Lisp", ".m4": "M4", ".md": "Markdown", ".ml": "OCaml", ".mm": "Objective-C++",
	".mojo": "Mojo", ".nu": "Nushell", ".odin": "Odin", ".php": "PHP", ".pl": "Perl", ".pm": "Perl", ".pod": "Pod", ".r": "R",
	".rs": "Rust", ".s": "Unix Assembly", ".sc": "Scala", ".scm": "Scheme", ".sol": "Solidity", ".sql": "SQL", ".star": "Starlark",
	".t": "Perl", ".ts": "TypeScript", ".tsx": "TSX", ".txt": "Text", ".typ": "Typst", ".yaml": "YAML", ".yml": "YAML",
}

// mainAmong returns an extension's main or only language if that is a candidate, and otherwise nil.
func mainAmong(extension string, candidates []string) []string {
	main := mainLanguages[extension]
	if all := data.LanguagesByExtension[extension]; len(all) == 1 {
		main = all[0]
	}
	if !slices.Contains(candidates, main) {
		return nil
	}
	return []string{main}
}

// MayBeByTokens reports whether the statistical classifier may be what gave a file at a path its language.
func MayBeByTokens(path []byte, language string) bool {
	return language != "" && mainAmong(kindOf(string(path)).extension, []string{language}) == nil
}

// moreDialects adds to Linguist's groups, which are made for its statistics: each
// language is listed under those that a person would look for it by.
var moreDialects = map[string][]string{
	"SQL":      {"HiveQL", "PLSQL", "PLpgSQL", "SQLPL", "TSQL"},
	"JSON":     {"JSON5", "JSONLD", "OASv2-json", "OASv3-json"},
	"YAML":     {"MiniYAML", "OASv2-yaml", "OASv3-yaml"},
	"XML":      {"Ant Build System"},
	"Kotlin":   {"Gradle Kotlin DSL"},
	"Groovy":   {"Gradle"},
	"PHP":      {"Blade", "HTML+PHP"},
	"Markdown": {"MDX", "RMarkdown"},
	"Text":     {"Adblock Filter List", "Vim Help File"},
}

// WithDialects returns a language and all that a filter for it should also find.
func WithDialects(language string) []string {
	all := append([]string{language}, moreDialects[language]...)
	for dialect, group := range data.LanguagesGroup {
		if group == language && dialect != language {
			all = append(all, dialect)
		}
	}
	slices.Sort(all)
	return all
}

// IsCode reports the languages of programs and of templates, and not those of prose or data.
func IsCode(language string) bool {
	kind := enry.GetLanguageType(language)
	return kind == enry.Programming || kind == enry.Markup && !strings.HasPrefix(language, "Roff")
}

// usuallyBinary are the extensions that Linguist gives a language, but which a common binary format has too.
var usuallyBinary = strings.Fields(`.1 .2 .3 .4 .5 .6 .7 .8 .9 .anim .asset .eps .mat .mo .mod .obj .pb .pcbdoc .pkl .plist .prefab .ps .pt .raw .res .schdoc .scpt .stl .unity`)

// SuggestsText reports whether a file with this path and language is expected to hold text.
func SuggestsText(path, language string) bool {
	return language != "" && !slices.Contains(usuallyBinary, strings.ToLower(filepath.Ext(path)))
}

// enry's classifier leaves a tie to the order of a map, and ties are common: an empty
// file is scored by priors alone, and many are equal. A nudge far below the weight of any
// token makes the first name in the alphabet win.
func init() {
	const nudge = 1e-7
	for i, name := range slices.Sorted(maps.Keys(data.LanguagesLogProbabilities)) {
		data.LanguagesLogProbabilities[name] -= float64(i) * nudge
	}
}
