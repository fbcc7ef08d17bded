# The oracle of Prism, which is Ruby's parser from 3.4 on.
require "json"
require "prism"

# Returns the word of a token, without the signs of variables, labels and setters, or nil.
def word_of(kind, text)
  return unless %i[on_ident on_const on_kw on_ivar on_cvar on_label on_gvar].include?(kind)

  text[/\A@*(\$?[[:alpha:]_][[:word:]]*[?!]?)/, 1]
end

def symbols(node)
  is_scope = node.is_a?(Prism::DefNode) || node.is_a?(Prism::ClassNode) || node.is_a?(Prism::ModuleNode)
  own = is_scope ? [{ Name: node.name, Line: node.location.start_line, EndLine: node.location.end_line }] : []
  own + node.compact_child_nodes.flat_map { |child| symbols(child) }
end

def judge(text)
  tree = Prism.parse(text)
  return {} unless tree.success?

  names = Prism.lex_compat(text).value.map { |token| { Name: word_of(token[1], token[2].scrub), Line: token[0][0] } }
  { Names: names.select { |name| name[:Name] }, Symbols: symbols(tree.value) }
end

$stdin.set_encoding("UTF-8").each_line { |line| puts judge(JSON.parse(line)["Text"]).to_json }
