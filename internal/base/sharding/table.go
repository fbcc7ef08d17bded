package sharding

import (
	"iter"
	"slices"
)

// Table holds a value for each shard of a span. The zero Table has no shards. Copies share their values.
type Table[T any] struct {
	span   Span
	values []T
}

// NewTable returns a table of zero values.
func NewTable[T any](span Span) Table[T] { return Table[T]{span, make([]T, span.Len())} }

// Span returns the table's shards.
func (t Table[T]) Span() Span { return t.span }

// Len counts them.
func (t Table[T]) Len() int { return len(t.values) }

// At returns a shard's value, or the zero value if the table lacks that shard.
func (t Table[T]) At(shard uint32) (value T) {
	if t.span.Has(shard) {
		value = t.values[t.span.Index(shard)]
	}
	return value
}

// Set changes the value of one of the table's shards.
func (t Table[T]) Set(shard uint32, value T) { t.values[t.span.Index(shard)] = value }

// All yields each shard and its value, in order.
func (t Table[T]) All() iter.Seq2[uint32, T] {
	return func(yield func(uint32, T) bool) {
		for i, value := range t.values {
			if !yield(t.span.first+uint32(i), value) {
				return
			}
		}
	}
}

// Clone returns a copy that can be Set without changing t.
func (t Table[T]) Clone() Table[T] { return Table[T]{t.span, slices.Clone(t.values)} }
