package query

import (
	"regexp"
	"regexp/syntax"
	"strings"
)

// QualifiedName is the value of a symbol: term such as shop.Cart.total.
type QualifiedName struct {
	// Name is total, and Owner is Cart: its type, receiver, module or package.
	Name, Owner string
	// Earlier is the part before those, if there is one. It only ranks, and any before it do nothing.
	Earlier string
}

// nameSeparators are those of every language, as one. Slashes join the parts of Go's packages.
var nameSeparators = strings.NewReplacer(".#", ".", "::", ".", "->", ".", "#", ".", `\`, ".", "/", ".")

// SplitName reads a name of several parts. It returns nil for any other.
func SplitName(text string) *QualifiedName {
	if !strings.ContainsAny(text, `.:>#\/`) {
		return nil
	}
	parts := strings.Split(strings.TrimPrefix(nameSeparators.Replace(text), "."), ".")
	last := len(parts) - 1
	if last == 0 || strings.Trim(parts[last], "~") == "" || parts[last-1] == "" {
		return nil
	}
	name := &QualifiedName{Name: strings.TrimPrefix(parts[last], "~"), Owner: parts[last-1]}
	if last > 1 {
		name.Earlier = parts[last-2]
	}
	return name
}

// ownerTerm holds wherever a qualified name does, since its owner is in the file's text or in its path. It
// lets the index narrow a common name such as toString. A Rust crate's folder has hyphens for its underscores.
func ownerTerm(name *QualifiedName, exactCase bool) (Term, error) {
	term := Term{Kind: Text, Pattern: literalPattern(name.Owner, exactCase), Implied: true}
	if !strings.Contains(name.Owner, "_") {
		return term, nil
	}
	var err error
	term.Pattern, err = regexPattern(strings.ReplaceAll(regexp.QuoteMeta(name.Owner), "_", "[_-]"), exactCase)
	return term, err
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
	sign, plain := CutSign(p.source)
	if SplitName(plain) == nil {
		term.Sign = sign
	} else {
		term.Qualified = SplitName(p.source)
		plain = term.Qualified.Name
	}
	if plain != p.source {
		last := literalRegexp(plain, parseFlags(exactCase))
		name = &syntax.Regexp{Op: syntax.OpAlternate, Sub: []*syntax.Regexp{last, name}}
	}
	p.Regexp = &syntax.Regexp{Op: syntax.OpConcat, Sub: []*syntax.Regexp{{Op: syntax.OpBeginLine}, name, {Op: syntax.OpEndLine}}}
	return term
}
