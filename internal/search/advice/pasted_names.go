package advice

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/spur-search/spur/internal/search/query"
)

// People paste names as a compiler, a debugger or a manual prints them. No source spells its definition so.

const (
	namePart = `[\pL_$][\pL\pN_$]*`
	// fullName may have a Go package's path before it, and Ruby's ? or ! after it.
	fullName = `(?:[\w.-]+/)*\\?` + namePart + `(?:(?:\.|::~?|#|\\\\?|->)` + namePart + `)*[?!]?`
)

var (
	wholeName = regexp.MustCompile(`^` + fullName + `$`)
	// calledName has no arguments, or only the dots that a manual prints.
	calledName = regexp.MustCompile(`^(` + fullName + `)(\((?:\.\.\.)?\))?$`)

	// usePrefix and callArguments are what code has around a name that it uses: *shop.Cart, new Cart(), Cart.add(item, 2).
	usePrefix     = regexp.MustCompile(`^(?:(?:new|await) |[*&](\w+(?:\.|::)[A-Z]))`)
	callArguments = regexp.MustCompile(`^([\w.:]*[A-Z]\w*(?:\.|::)\w+)\([^()|]*\);?$`)

	// regexEscape tells \bword from PHP's \Name.
	regexEscape = regexp.MustCompile(`\\[a-z]|\\[A-Z]$`)

	// nameFrames give a function's full name.
	nameFrames = []*regexp.Regexp{
		// Java and Kotlin: at java.base/shop.Cart.total(Cart.java:12)
		regexp.MustCompile(`^(?:at )?(?:\S*/)?([^\s(/]+)\((?:\w+\.\w+:\d+|Native Method|Unknown Source)\)(?: ~?\[.*\])?$`),
		// C#: at Shop.Cart.Total(Int32 n) in /src/Cart.cs:line 12
		regexp.MustCompile(`^at ([^\s(]+\.[^\s(]+)\([^()]*\)(?: in .+)?$`),
		// JavaScript: at async Cart.total [as sum] (/app/cart.js:12:3)
		regexp.MustCompile(`^at (?:async |new |get |set )?(\S+)(?: \[as \S+\])? \(.+:\d+:\d+\)$`),
		// gdb and the sanitizers: #3 0x4f2a in shop::Cart::total(int) const /src/cart.cc:12
		regexp.MustCompile(`^#\d+ +(?:0x[0-9a-f]+ in )?((?:\(anonymous namespace\)::|[\w:~]|<.*>)+) ?(?:\(.*| /.*)?$`),
		// PHP: #0 /app/run.php(12): Shop\Cart->total()
		regexp.MustCompile(`^#\d+ .+\(\d+\): ([^\s(]+)\(.*\)$`),
		// Ruby 3.4: app/cart.rb:12:in 'Shop::Cart#total'
		regexp.MustCompile(`^(?:from )?\S+:\d+:in '(?:.* in )?(\S+[#.]\S+)'$`),
		// Rust: 3: shop::cart::Cart::total
		regexp.MustCompile(`^\d+: (?:0x[0-9a-f]+ - )?(\S+::\S+)$`),
		// Go: example.com/shop.(*Cart).Total(0xc0, {0x1, 0x2})
		regexp.MustCompile(`^(?:created by )?([\w./%-]+\.(?:\(\*[^()]+\)\.)?[\w.\[\]]+)\((?:0x|\{|\.\.\.)[0-9a-fx{}?, .]*\)$`),
		regexp.MustCompile(`^((?:[\w./%-]+\.)?\(\*[^()]+\)\.[\w.]+)(?:\(\))?$`),
	}
	// fileFrames give a file, and a function's bare name.
	fileFrames = []*regexp.Regexp{
		regexp.MustCompile(`^File "([^"]+)", line \d+, in (\w+)$`),
		regexp.MustCompile("^(?:from )?(\\S+):\\d+:in [`'](?:.* in )?(\\w+[?!=]?)'$"),
	}
	// scriptFrame is a frame of JavaScript whose function has no class.
	scriptFrame = regexp.MustCompile(`^at (?:async )?(?:(?:Object|Function|Module|exports)\.)*(` + namePart + `)(?: \[as \S+\])? \((.+):\d+:\d+\)$`)

	// generatedParts are what compilers add to a name, each with what to keep of it.
	generatedParts = []struct {
		part *regexp.Regexp
		keep string
	}{
		{regexp.MustCompile(`\(\*([^()]+)\)`), "$1"},                                                  // Go's receiver
		{regexp.MustCompile(`(\.func\d+|\.gowrap\d+|\.deferwrap\d+)(\.\d+)*$|\[\.\.\.\]`), ""},        // its closures and generics
		{regexp.MustCompile(`\.<(?:init|clinit)>$|\.\.c?ctor$`), ""},                                  // constructors
		{regexp.MustCompile(`lambda\$(\w+?)\$\d+$`), "$1"},                                            // Java's lambdas
		{regexp.MustCompile(`(\w)\$(?:\d+|Companion|default)\b`), "$1"},                               // and anonymous classes
		{regexp.MustCompile(`(\w)\$(\w)`), "$1.$2"},                                                   // and inner ones
		{regexp.MustCompile(`[.+](?:<>c\w*\.)?<(\w+)>[a-z]__.*$`), ".$1"},                             // C#'s lambdas and async methods
		{regexp.MustCompile("`\\d+|\\[[\\w,]+\\]$"), ""},                                              // and generics
		{regexp.MustCompile(`\(anonymous namespace\)::|::\{\{closure\}\}|::h[0-9a-f]{16}$|<.*>`), ""}, // C++ and Rust
	}

	// fileEndings end a file's or a host's name far more often than a function's.
	fileEndings = strings.Fields(`c h cc cpp hpp cs go java kt js jsx ts tsx mjs py rb php rs sh md txt json yaml yml toml xml html css scss
		sql proto ini cfg conf env lock mod csv png jpg svg pdf zip gz jar so dll exe com org net io dev`)
	// receivers stand for a type that the query doesn't name.
	receivers = []string{"this", "self", "cls", "$this", "super"}
)

// pastedName finds a stack frame, a qualified name or name(). notFoundAsTyped says that no result has the text as it stands.
func pastedName(text string, notFoundAsTyped bool) *finding {
	if !strings.ContainsAny(text, `.:#\(>`) {
		return nil
	}
	if strings.ContainsAny(text, "( ") {
		f := pastedFrame(text)
		if f != nil {
			return f
		}
	}
	bare := text
	if notFoundAsTyped {
		bare = callArguments.ReplaceAllString(usePrefix.ReplaceAllString(text, "$1"), "$1()")
	}
	match := calledName.FindStringSubmatch(bare)
	if match == nil || regexEscape.MatchString(bare) {
		return nil
	}
	name := match[1]
	isCall := match[2] != ""
	qualified := query.SplitName(name)
	switch {
	case qualified == nil && !isCall, strings.Contains(name, "/") && !strings.Contains(path.Base(name), "."):
		return nil
	case qualified == nil: // A call of a bare name stays as it is.
	case !isCall && isFileName(name, qualified):
		return nil
	case isVariable(name, qualified) && isCall:
		name = qualified.Name
	case isVariable(name, qualified):
		return nil
	}
	return definitionOf(brief(text)+" was searched for as text, which its definition probably doesn't have.", name, "")
}

func isFileName(name string, q *query.QualifiedName) bool {
	if !strings.HasSuffix(name, "."+q.Name) {
		return false
	}
	// A package's name ends in a capitalized name, where a file's ends in its extension.
	isPath := strings.Contains(name, "/") && q.Name == strings.ToLower(q.Name)
	return isPath || slices.Contains(fileEndings, q.Name)
}

// isVariable reports a name such as r.Read or this->size, whose owner is no type's or module's name.
func isVariable(name string, q *query.QualifiedName) bool {
	first, _, _ := strings.Cut(name, ".")
	isLetter := len(q.Owner) == 1 && q.Owner == strings.ToLower(q.Owner)
	return isLetter || slices.Contains(receivers, first) || strings.Contains(name, "->") && !strings.Contains(name, `\`)
}

func pastedFrame(text string) *finding {
	const hint = "That looks like a stack frame, whose text is in no source."
	match := scriptFrame.FindStringSubmatch(text)
	if match != nil {
		// The file may have been compiled from one with another extension.
		file := sourcePath(match[2])
		return definitionOf(hint, match[1], strings.TrimSuffix(file, path.Ext(file))+".*")
	}
	for _, frame := range fileFrames {
		match := frame.FindStringSubmatch(text)
		if match != nil {
			return definitionOf(hint, match[2], sourcePath(match[1]))
		}
	}
	for _, frame := range nameFrames {
		match := frame.FindStringSubmatch(text)
		if match == nil {
			continue
		}
		name := match[1]
		for _, generated := range generatedParts {
			name = generated.part.ReplaceAllString(name, generated.keep)
		}
		if wholeName.MatchString(name) {
			return definitionOf(hint, name, "")
		}
	}
	return nil
}

// sourcePath returns as much of an installed file's path as its repository has too.
func sourcePath(installed string) string {
	installed = strings.ReplaceAll(installed, `\`, "/")
	_, inPackage, ok := strings.Cut(installed, "-packages/")
	if ok {
		return inPackage
	}
	folder, file := path.Split(installed)
	if (file == "__init__.py" || strings.HasPrefix(file, "index.")) && strings.Trim(folder, "./") != "" {
		return path.Base(folder) + "/" + file
	}
	return file
}

// definitionOf suggests the definition of a name, in files whose path has an ending if one is given.
func definitionOf(cause, name, ending string) *finding {
	term := "symbol:" + strings.TrimPrefix(strings.NewReplacer(`\\`, ".", `\`, ".", "->", ".").Replace(name), ".")
	if ending != "" && ending == asValue(ending) {
		term += " path:**/" + ending
	}
	f := found(sure, cause+" symbol: finds the definition.", edit{text: term})
	if qualified := query.SplitName(name); qualified != nil && unicode.IsUpper([]rune(qualified.Owner)[0]) {
		f.fallback = "symbol:" + qualified.Name // A type may inherit it.
	}
	return f
}
