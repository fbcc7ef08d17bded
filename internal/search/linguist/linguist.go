// Package linguist classifies a file by GitHub Linguist's rules.
package linguist

import "github.com/go-enry/go-enry/v2"

// Class is what Linguist says of a file at a path.
type Class struct {
	// Language is Linguist's name for it, or empty if unknown.
	Language                  string
	Vendored, Generated, Test bool
}

// Classify is deterministic. content returns the file's text, and is called at most once.
func Classify(path string, content func() []byte) Class {
	text := content()
	return Class{enry.GetLanguage(path, text), enry.IsVendor(path), enry.IsGenerated(path, text), enry.IsTest(path)}
}

// Language returns Linguist's name for a language, given that name or an alias in any case.
func Language(alias string) (string, bool) { return enry.GetLanguageByAlias(alias) }
