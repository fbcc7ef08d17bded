package query

import (
	"regexp/syntax"
	"strings"
)

// QualifiedName is the value of a symbol: term such as shop.Cart.total.
type QualifiedName struct {
	// Name is total, and Owner is Cart: its type, receiver, module or package.
	Name, Owner string
	// Earlier are the parts before those, which only rank.
	Earlier []string
}

// nameSeparators are those of every language, as one. Slashes join the parts of Go's packages.
var nameSeparators = strings.NewReplacer("::", ".", "->", ".", "#", ".", `\`, ".", "/", ".")

// SplitName reads a name of several parts. It returns nil for any other.
func SplitName(text string) *QualifiedName {
	if !strings.ContainsAny(text, `.:>#\`) {
		return nil
	}
	parts := strings.Split(strings.TrimPrefix(nameSeparators.Replace(text), "."), ".")
	last := len(parts) - 1
	if last == 0 || parts[last] == "" || parts[last-1] == "" {
		return nil
	}
	return &QualifiedName{Name: strings.TrimPrefix(parts[last], "~"), Owner: parts[last-1], Earlier: parts[:last-1]}
}

// symbolTerm takes the pattern of a symbol: term's value. A name is one line, and a literal must be all of it.
// The pattern of a qualified name matches its last part, and also the whole, since a shell's function may be called log::info.
func symbolTerm(p *Pattern, exactCase bool) Term {
	term := Term{Kind: Symbol, Pattern: p}
	p.Multiline = false
	if p.form != Quoted {
		return term
	}
	name := p.Regexp
	term.Qualified = SplitName(p.source)
	if term.Qualified != nil {
		last := literalRegexp(term.Qualified.Name, parseFlags(exactCase))
		name = &syntax.Regexp{Op: syntax.OpAlternate, Sub: []*syntax.Regexp{last, name}}
	}
	p.Regexp = &syntax.Regexp{Op: syntax.OpConcat, Sub: []*syntax.Regexp{{Op: syntax.OpBeginLine}, name, {Op: syntax.OpEndLine}}}
	return term
}
