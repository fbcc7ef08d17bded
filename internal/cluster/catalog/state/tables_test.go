package state

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// sharedTables lists the tables that a package names though another owns them.
var sharedTables = map[string][]string{
	"rows":        {"TableMembership"},                             // Its history has a horizon of its own.
	"scope":       {"TableName", "TableAudience", "TableBranch"},   // It scans these indexes, and has no Writer.
	"awaited":     {"TableWithheld", "TableTrailing", "TableRepo"}, // It indexes them in memory.
	"lineage":     {"TableUpdate"},                                 // It reads the entries' hashes.
	"checkpoints": {"TableUpdate"},                                 // It drops the pushes that no shard needs from old updates.
}

func TestOnlyItsOwnerNamesATable(t *testing.T) {
	source, err := os.ReadFile("rows/tables.go")
	require.NoError(t, err)
	tableName := regexp.MustCompile(`\bTable[A-Z]\w+`)
	owners, letters := map[string]string{}, map[string]string{}
	for _, group := range strings.Split(string(source), "// Owned by package ")[1:] {
		owner, _, _ := strings.Cut(group, ".")
		for _, match := range regexp.MustCompile(`(Table\w+) += '(.)'`).FindAllStringSubmatch(group, -1) {
			require.NotContains(t, letters, match[2], match[1])
			owners[match[1]], letters[match[2]] = owner, match[1]
		}
	}
	top, _ := filepath.Glob("*.go")
	below, _ := filepath.Glob("*/*.go")
	require.NotEmpty(t, below)
	for _, path := range slices.Concat(top, below) {
		if strings.HasSuffix(path, "_test.go") || strings.Contains(path, "legacy") || path == "upgrade.go" || path == "rows/tables.go" {
			continue
		}
		user := strings.Replace(filepath.Dir(path), ".", "state", 1)
		code, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, table := range tableName.FindAllString(string(code), -1) {
			owner := owners[table]
			isAllowed := owner == user || owner == "rows" || slices.Contains(sharedTables[user], table)
			require.True(t, isAllowed, "%s names %s, which belongs to package %s", path, table, owner)
		}
	}
}
