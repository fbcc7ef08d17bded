package gitpush

// Histories go in many parts in all of this package's tests.
func init() { partLines = 8 }
