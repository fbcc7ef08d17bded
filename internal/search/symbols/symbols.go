// Package symbols finds the definitions in a source file: functions, methods, types, classes, macros and constants.
//
// It doesn't parse. One lexer skips comments and strings, and a few rules for each family of languages read the
// remaining tokens. So a file with syntax errors or unknown macros still yields most of its definitions.
//
// Replicas index for themselves, so the answer is a function of the grammar and the text alone. A new rule
// needs a new version of the stored index. Time is linear in the text. Memory is bounded.
package symbols

import (
	"cmp"
	"slices"
)

// Definition is the place where a name is defined.
type Definition struct {
	// Start and End delimit the name's bytes in the text. The name has 1 to 255 bytes, and lies within one line.
	Start, End int
	Kind       Kind
	// IsMethod marks a Function that belongs to a type, or is nested.
	IsMethod bool
}

// Kind says what a definition defines. The numbers are stable.
type Kind uint8

// The kinds of definition.
const (
	Function Kind = 1 // also a method or a constructor
	Type     Kind = 2 // also a class, an interface, a trait or an enumeration
	Macro    Kind = 3
	Constant Kind = 4 // also a member of an enumeration
	Variable Kind = 5 // a global one, or a JavaScript property that holds a callback
	Alias    Kind = 6 // another name for a type, or for a foreign function
	Property Kind = 7 // a function in a JavaScript object or interface, or one of Ruby's attributes
)

// hasBody reports the kinds that define something of their own. The others give a name to a value.
func (k Kind) hasBody() bool { return k == Function || k == Type || k == Macro }

func (k Kind) String() string {
	switch k {
	case Function:
		return "function"
	case Type:
		return "type"
	case Macro:
		return "macro"
	case Constant:
		return "constant"
	case Variable:
		return "variable"
	case Alias:
		return "alias"
	case Property:
		return "property"
	}
	return "unknown"
}

// Grammar is a family of languages that are read alike. The numbers are stable.
type Grammar uint8

// The grammars.
const (
	None       Grammar = 0
	C          Grammar = 1 // also C++ and Objective-C, since a header may be any of them
	CSharp     Grammar = 2
	Go         Grammar = 3
	Java       Grammar = 4
	Kotlin     Grammar = 5
	Scala      Grammar = 6
	Swift      Grammar = 7
	JavaScript Grammar = 8 // also TypeScript
	Python     Grammar = 9
	Ruby       Grammar = 10
	PHP        Grammar = 11
	Rust       Grammar = 12
	Shell      Grammar = 13
	Component  Grammar = 14 // the scripts of Vue and Svelte
)

// GrammarOf returns the grammar for a language as Linguist names it, or None.
func GrammarOf(language string) Grammar {
	switch language {
	case "C", "C++", "Objective-C", "Objective-C++", "Cuda", "OpenCL", "Metal", "GLSL", "HLSL":
		return C
	case "C#":
		return CSharp
	case "Go":
		return Go
	case "Java":
		return Java
	case "Kotlin", "Gradle Kotlin DSL":
		return Kotlin
	case "Scala":
		return Scala
	case "Swift":
		return Swift
	case "JavaScript", "JSX", "TypeScript", "TSX":
		return JavaScript
	case "Vue", "Svelte":
		return Component
	case "Python", "Cython", "Starlark":
		return Python
	case "Ruby":
		return Ruby
	case "PHP", "Hack":
		return PHP
	case "Rust":
		return Rust
	case "Shell", "Alpine Abuild", "Gentoo Ebuild", "Gentoo Eclass", "OpenRC runscript":
		return Shell
	}
	return None
}

// MaxDefinitions is the most that Find gives for one text. The largest real files, which describe a chip's
// registers, have about 220,000. A file of one-letter constants could have 50 million, and fill a machine.
const MaxDefinitions = 1 << 18

// Find appends the first MaxDefinitions definitions in a decoded text to into, sorted by Start. No two of them overlap.
func Find(g Grammar, text []byte, into []Definition) []Definition {
	if g == None || g > Component {
		return into
	}
	l := lexer{input: newInput(g, text), found: into, foundEarlier: len(into)}
	l.begin()
	switch g {
	case C:
		findC(&l)
	case CSharp, Java:
		findMembers(&l, outsideTypes)
	case Go:
		findGo(&l)
	case Kotlin:
		findKotlin(&l)
	case Scala:
		findScala(&l)
	case Swift:
		findSwift(&l)
	case JavaScript:
		findJavaScript(&l)
	case Python:
		findPython(&l)
	case Ruby:
		findRuby(&l)
	case PHP:
		findPHP(&l)
	case Rust:
		findRust(&l)
	case Shell:
		findShell(&l)
	case Component:
		l.grammar = JavaScript
		eachScript(&l, findJavaScript)
	}
	// A rule may settle on a name only after it has read later definitions, such as a macro among the parameters.
	added := l.found[len(into):]
	slices.SortStableFunc(added, func(a, b Definition) int { return cmp.Compare(a.Start, b.Start) })
	added = slices.CompactFunc(added, func(a, b Definition) bool { return a.Start == b.Start })
	markMethods(g, text, added)
	return l.found[:len(into)+min(len(added), MaxDefinitions)]
}
