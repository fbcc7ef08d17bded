package follow

import (
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/symbols"
)

// language is how names are declared and found in the languages of one grammar.
type language struct {
	rules
	// family lists the languages that can use each other's definitions.
	family string
	// keywords are no names. builtins are names that no file defines, unless a nearby one does.
	keywords, builtins words
	// selves are the words for the enclosing type or its instance, and supers those for what that inherits from.
	selves, supers words
	// impliesSelf says that a method sees its type's members by their bare names.
	impliesSelf bool
	// reopensTypes says that a type may have members in any file of its repository.
	reopensTypes bool
	// lastBaseWins says that a mixin's members hide those of the bases before it.
	lastBaseWins bool
	// constructor is the name of the method that makes an instance, if all have the same.
	constructor string
	// overloads says that a type's methods may share a name with each other, and with those that it inherits.
	overloads bool
	// namespaceKeyword declares a package or a namespace. nestsNamespaces says that code sees the names of those around its own.
	namespaceKeyword string
	nestsNamespaces  bool
	// closesScopes says that a function doesn't see the variables around it.
	closesScopes bool
	// sees is the furthest ring whose definitions a file can use by their bare names.
	sees ring
	// fieldLine is a regex for a line that defines a member which symbol: doesn't know. NAME stands for its name.
	fieldLine string
}

// rules is the part of a language that takes code. Go, Python and JavaScript have their own, and all others share one.
type rules interface {
	// declare fills in a file's declarations and imports.
	declare(s *source)
	// typeAt reads the type that begins at a token, or one of the results if it is a function's. It returns the
	// type's last name, or that of its elements and the number of containers around them.
	typeAt(s *source, at, result int) (name, containers int)
	// endOfValue returns the last token of the expression that begins at one.
	endOfValue(s *source, at int) int
	// specialValue evaluates the expressions that only this language has, given their last token.
	specialValue(r *resolver, s *source, last int) (v value, isSpecial bool)
	// key resolves a bare name that isn't looked up in scopes, such as that of an argument or of a field in a literal.
	key(r *resolver, s *source, at int) (found []target, isKey bool)
	// inModule returns the definitions of a name in a module that a file imports. For "", it returns the module's own, if it has one.
	inModule(r *resolver, s *source, m *module, name string) []target
	// inPackage returns the definitions in other files that a file needs no import for. With an owner, they are that type's members.
	inPackage(r *resolver, s *source, owner string, u use) []target
}

type words map[string]bool

func wordsOf(list string) words {
	set := words{}
	for word := range strings.FieldsSeq(list) {
		set[word] = true
	}
	return set
}

// commonKeywords are those of nearly all languages with braces.
const commonKeywords = "if else for while do return break continue true false "

const (
	onTheJVM = "Java,Kotlin,Scala"
	// typedField is a line such as "private final List<A> name;".
	typedField = `^\s*(public|protected|internal|static|final)\s[^(=]*\sNAME\s*[;={]`
	// keywordField is a line such as "val name: A".
	keywordField = `\b(val|var|let)\s+NAME\s*:`
)

var languages = map[symbols.Grammar]*language{
	symbols.Go: {
		rules: goRules{}, family: "Go",
		keywords: wordsOf("_ break case chan const continue default defer else fallthrough for func go goto if import interface map package " +
			"range return select struct switch type var"),
		builtins: wordsOf("any append bool byte cap clear close comparable complex complex64 complex128 copy delete error false float32 float64 " +
			"imag int int8 int16 int32 int64 iota len make max min new nil panic print println real recover rune string true " +
			"uint uint8 uint16 uint32 uint64 uintptr"),
		fieldLine: `^\t+NAME(\(.*\))? +[\w*\[(]`,
	},
	symbols.Python: {
		rules: pythonRules{}, family: "Python,Cython", constructor: "__init__", selves: wordsOf("Self"), supers: wordsOf("super"),
		keywords: wordsOf("False None True and as assert async await break class continue def del elif else except finally for from global if " +
			"import in is lambda nonlocal not or pass raise return try while with yield"),
		builtins: wordsOf("abs all any bool bytes callable classmethod dict dir enumerate filter float format frozenset getattr hasattr hash id int " +
			"isinstance issubclass iter len list map max min next object open print property range repr reversed round set setattr sorted " +
			"staticmethod str sum super tuple type vars zip AssertionError AttributeError Exception ImportError IndexError KeyError " +
			"NotImplementedError OSError RuntimeError StopIteration TypeError ValueError __file__ __name__"),
		fieldLine: `^\s+self\.NAME(:| = )|^    NAME(: [^,]*$| = )`,
	},
	symbols.JavaScript: {
		rules:  &javaScriptRules{},
		family: "JavaScript,TypeScript,Vue,Svelte", sees: thisFile, selves: wordsOf("this"), supers: wordsOf("super"),
		keywords: wordsOf(commonKeywords + "await case catch class const default delete enum export extends finally function implements import in " +
			"instanceof interface let new null switch throw try typeof var void yield"),
		builtins: wordsOf("Array Boolean Date Error JSON Map Math Number Object Promise RegExp Set String Symbol any as async boolean console " +
			"document from module never number of require string type undefined unknown window"),
		fieldLine: `^\s+(this\.NAME = |(public |readonly )+NAME\b|NAME\?: |NAME: .*;$)`,
	},
	symbols.Java: {
		rules:            &commonRules{imports: dottedImports("import"), typesComeFirst: true},
		namespaceKeyword: "package",
		family:           onTheJVM, sees: importedFile, overloads: true, impliesSelf: true, selves: wordsOf("this"), supers: wordsOf("super"),
		keywords: wordsOf(commonKeywords + "abstract assert case catch class default enum extends final finally implements import instanceof " +
			"interface new null package private protected public static switch synchronized throw throws try volatile"),
		builtins:  wordsOf("Integer Object Override String boolean byte char double float int long short var void"),
		fieldLine: typedField,
	},
	symbols.Kotlin: {
		rules:            &commonRules{imports: dottedImports("import"), declarers: wordsOf("val var"), afterArgumentName: '=', afterClosureParameters: "->"},
		namespaceKeyword: "package",
		family:           onTheJVM, sees: importedFile, overloads: true, impliesSelf: true, reopensTypes: true, selves: wordsOf("this"), supers: wordsOf("super"),
		keywords:  wordsOf(commonKeywords + "as catch class fun import in interface is null object override package private throw try val var when"),
		builtins:  wordsOf("Any Boolean Double Int Long String Unit it"),
		fieldLine: keywordField,
	},
	symbols.Scala: {
		rules: &commonRules{
			imports: dottedImports("import"), declarers: wordsOf("val var"), afterArgumentName: '=', afterClosureParameters: "=>", hasScalaPatterns: true,
		},
		namespaceKeyword: "package",
		family:           onTheJVM, sees: importedFile, overloads: true, impliesSelf: true, lastBaseWins: true, selves: wordsOf("this"), supers: wordsOf("super"),
		keywords:  wordsOf(commonKeywords + "_ case catch class def extends implicit import match new null object override package private throw trait try val var with yield"),
		builtins:  wordsOf("Any Boolean Double Int Long String Unit"),
		fieldLine: keywordField,
	},
	symbols.CSharp: {
		rules:            &commonRules{imports: declareUsings, typesComeFirst: true, afterArgumentName: ':'},
		namespaceKeyword: "namespace", nestsNamespaces: true,
		family: "C#", sees: thisRepo, overloads: true, impliesSelf: true, reopensTypes: true, selves: wordsOf("this"), supers: wordsOf("base"),
		keywords: wordsOf(commonKeywords + "and as await case catch class const enum finally foreach goto in interface internal is namespace new not null or out " +
			"abstract delegate event lock override params private protected public readonly ref sealed stackalloc static virtual struct switch throw try typeof using"),
		builtins:  wordsOf("bool byte char double float int long object string var void"),
		fieldLine: typedField,
	},
	symbols.C: {
		rules:            &commonRules{imports: declareCImports, typesComeFirst: true},
		namespaceKeyword: "namespace", nestsNamespaces: true,
		family: "C,C++,Objective-C,Objective-C++", sees: thisRepo, impliesSelf: true, reopensTypes: true, selves: wordsOf("this"),
		keywords: wordsOf(commonKeywords + "case const default enum extern friend goto namespace nullptr sizeof static struct switch throw typedef typename " +
			"union using volatile"),
		builtins:  wordsOf("NULL auto bool char delete double float int long new short signed size_t unsigned void"),
		fieldLine: `^\s+(struct|unsigned|const|int|char|long|bool|\w+_t)\b[\w ]*[ *]NAME[;\[]`,
	},
	symbols.Rust: {
		rules:  &commonRules{imports: dottedImports("use"), declarers: wordsOf("let"), shadows: true},
		family: "Rust", namespaceKeyword: "mod", sees: importedFile, reopensTypes: true, selves: wordsOf("self Self"),
		keywords: wordsOf(commonKeywords + "_ as async const dyn enum fn impl in let loop match mod move mut pub ref static struct trait type unsafe use where"),
		builtins: wordsOf("Box Err None Ok Option Result Some String Vec bool char crate f32 f64 i8 i16 i32 i64 isize str super " +
			"u8 u16 u32 u64 usize"),
		fieldLine: `^\s+pub(\(\w+\))? NAME: `,
	},
	symbols.Swift: {
		rules: &commonRules{
			imports: declareSwiftImports, declarers: wordsOf("let var"), afterArgumentName: ':', afterClosureParameters: "in",
		},
		family: "Swift", overloads: true, constructor: "init", sees: thisRepo, impliesSelf: true, reopensTypes: true, selves: wordsOf("self Self"), supers: wordsOf("super"),
		keywords: wordsOf(commonKeywords + "_ as case catch class enum extension func guard import in is let nil private protocol public static struct " +
			"switch throw throws try var"),
		builtins:  wordsOf("Any Bool Double Int String Void any some"),
		fieldLine: keywordField,
	},
	symbols.PHP: {
		rules:  &commonRules{imports: dottedImports("use"), assignmentsDeclare: true, afterArgumentName: ':'},
		family: "PHP", namespaceKeyword: "namespace", closesScopes: true, sees: thisRepo, selves: wordsOf("$this self static"), supers: wordsOf("parent"),
		keywords: wordsOf(commonKeywords + "as case catch class const echo extends fn foreach function implements instanceof interface namespace new " +
			"null private protected public readonly static switch throw trait try use"),
		builtins:  wordsOf("array bool empty float int isset mixed string unset void"),
		fieldLine: `^\s*(public|protected)\s[^(=]*\$NAME\b`,
	},
	symbols.Ruby: {
		rules:        &commonRules{imports: includes(`require(?:_relative)?[ (]+["']([^"'\n]+)`), assignmentsDeclare: true},
		closesScopes: true,
		family:       "Ruby", constructor: "initialize", sees: thisRepo, lastBaseWins: true, impliesSelf: true, reopensTypes: true, selves: wordsOf("self"),
		keywords: wordsOf("and begin case class def do else elsif end ensure false if in module next nil not or rescue return then true unless " +
			"until when while yield"),
		builtins: wordsOf("attr_accessor attr_reader extend include private puts raise require require_relative super"),
	},
	symbols.Shell: {
		rules:  &commonRules{imports: includes(`(?:source|\.) +\S*?([\w.-]+)["']?\n`), assignmentsDeclare: true},
		family: "Shell", sees: thisRepo,
		keywords: wordsOf("case do done elif else esac fi for function if in then until while"),
		builtins: wordsOf("cd echo eval exec exit export local printf read return set shift source test unset"),
	},
}

// languageOf returns nil for a file in a language that has no grammar.
func languageOf(file File) *language { return languages[grammarOf(file)] }

// grammarOf takes a component for JavaScript.
func grammarOf(file File) symbols.Grammar {
	grammar := symbols.GrammarOf(file.Language)
	if grammar == symbols.Component {
		return symbols.JavaScript
	}
	return grammar
}

// queryFor begins a query for a name's definitions in a file's repository, and in the languages that the file can use.
func (s *source) queryFor(owner, name string) Query {
	q := Query{Repo: s.Repo, Languages: s.family, Owner: asOwner(owner), Name: name}
	if !slices.Contains(strings.Split(s.family, ","), s.Language) {
		q.Languages += "," + s.Language
	}
	return q
}
