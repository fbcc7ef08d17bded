# Prints, as JSON, what Ruby itself makes of the names in a folder's lib, which it loads: variables by the parser's
# scopes, and constants and methods by reflection. It judges only calls on self or on a constant.
#
#     ruby oracle.rb FOLDER
require "json"

Dir.chdir(ARGV.shift)
ROOT = "#{Dir.pwd}/"
$LOAD_PATH.unshift("#{ROOT}lib")
PATHS = Dir["lib/**/*.rb"].sort_by { |path| [path.count("/"), path] }
OUTPUT = $stdout.dup
$stdout.reopen($stderr)

def attempt
  yield
rescue StandardError, ScriptError, SystemExit
  nil
end

PATHS.each { |path| attempt { require ROOT + path } }

class Oracle
  Node = RubyVM::AbstractSyntaxTree::Node
  # variables has the lines that bind each one, nesting the modules around a node, and receiver the class of self if that is known.
  Context = Struct.new(:variables, :nesting, :receiver)
  CLICKS = []
  OPENINGS = Hash.new { |all, opened| all[opened] = [] }.compare_by_identity

  def initialize(path)
    @path = path
    @lines = File.binread(path).lines
  end

  def walk(node, context)
    return node.each { |item| walk(item, context) } if node.is_a?(Array)
    return unless node.is_a?(Node)

    first, second = node.children
    case node.type
    when :SCOPE
      context = context.dup
      context.variables = context.variables.merge(first.compact.to_h { |name| [name, parameter_lines(node, name)] })
    when :CLASS, :MODULE, :SCLASS then return walk_module(node, context)
    when :DEFN then context = Context.new({}, context.nesting, context.nesting.last)
    when :DEFS then context = Context.new({}, context.nesting, value_of(first, context)&.singleton_class)
    when :LASGN, :DASGN then context.variables[first]&.push("#{@path}:#{node.first_lineno}")
    when :LVAR, :DVAR then click(node.first_lineno, node.first_column, first, context.variables[first])
    when :CONST, :COLON2, :COLON3
      name = node.children.last
      click(node.last_lineno, node.last_column - name.size, name, constant_lines(node, context))
    when :FCALL, :VCALL then click(node.first_lineno, node.first_column, first, method_lines(context.receiver, first))
    when :CALL then click(first.last_lineno, first.last_column + 1, second, method_lines(class_of(first, context), second))
    end
    walk(node.children, context)
  end

  private

  def walk_module(node, context)
    name = node.children.first
    opened = value_of(name, context)
    if node.type == :SCLASS
      opened = opened&.singleton_class
    else
      OPENINGS[opened] << "#{@path}:#{name.last_lineno}"
    end
    walk(node.children[1], context) if node.type == :CLASS
    walk(node.children.last, Context.new({}, context.nesting + [opened], opened&.singleton_class))
  end

  def parameter_lines(scope, name)
    list = scope.children[1] or return []
    (list.first_lineno..list.last_lineno).select { |n| @lines[n - 1].include?(name.to_s.b) }.map { |n| "#{@path}:#{n}" }
  end

  def holder_of(node, context)
    return if context.nesting.include?(nil)
    return Object if node.type == :COLON3
    return value_of(node.children.first, context) if node.children.first.is_a?(Node)

    context.nesting.drop(1).reverse.find { |outer| outer.const_defined?(node.children.last, false) } || context.nesting.last
  end

  def value_of(node, context)
    return context.nesting.last if node.type == :SELF

    attempt { holder_of(node, context).const_get(node.children.last) } if %i[CONST COLON2 COLON3].include?(node.type)
  end

  def class_of(node, context)
    node.type == :SELF ? context.receiver : attempt { value_of(node, context)&.singleton_class }
  end

  def constant_lines(node, context)
    value = value_of(node, context)
    attempt { [own(holder_of(node, context).const_source_location(node.children.last).dup.push), value.is_a?(Module) ? OPENINGS[value] : []] }
  end

  def method_lines(receiver, name)
    attempt { own(receiver.instance_method(name).source_location) } unless name == :new
  end

  def own(location)
    location&.first.to_s.start_with?(ROOT) ? [location.join(":").delete_prefix(ROOT)] : []
  end

  def click(line, offset, name, truth)
    CLICKS << { Path: @path, Line: line, Offset: offset, Truth: truth } if truth && name =~ /\A\w/ && @lines[line - 1][offset, name.size] == name.to_s
  end
end

PATHS.each do |path|
  tree = attempt { RubyVM::AbstractSyntaxTree.parse_file(path) }
  Oracle.new(path).walk(tree, Oracle::Context.new({}, [Object], nil))
end
OUTPUT.puts JSON.generate(Oracle::CLICKS.map do |click|
  truth = click[:Truth].flatten
  click.merge(Truth: truth, Kind: truth.empty? ? "library" : "name")
end)
