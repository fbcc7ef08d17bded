<?php
// Prints, as JSON, what the names in a folder mean, by the trees and the name resolver of nikic's PHP-Parser.
// It judges variables, classes, functions, and the members of $this, of a named class and of a typed parameter or property.
//
//     php oracle.php FOLDER

require 'PhpParser/autoload.php';

use PhpParser\{Node, NodeFinder, NodeTraverser, NodeVisitor, ParserFactory};
use PhpParser\Node\{Expr, Stmt};

ini_set('memory_limit', '-1');
chdir($argv[1]);
$lexer = new PhpParser\Lexer(['usedAttributes' => ['startLine', 'endFilePos']]);
$nodes = $classes = $functions = $texts = [];
foreach (new RegexIterator(new RecursiveIteratorIterator(new RecursiveDirectoryIterator('.')), '/\.php$/') as $file) {
    $path = substr($file, 2);
    $texts[$path] = file_get_contents($path);
    $traverser = new NodeTraverser();
    $traverser->addVisitor(new NodeVisitor\NameResolver());
    $traverser->addVisitor(new NodeVisitor\ParentConnectingVisitor());
    try {
        $tree = $traverser->traverse((new ParserFactory())->create(ParserFactory::PREFER_PHP7, $lexer)->parse($texts[$path]));
    } catch (PhpParser\Error) {
        continue;
    }
    foreach ((new NodeFinder())->findInstanceOf($tree, Node::class) as $node) {
        $node->setAttribute('path', $path);
        $nodes[] = $node;
        if ($node instanceof Stmt\ClassLike && $node->name) {
            $classes["$node->namespacedName"][] = $node;
        } elseif ($node instanceof Stmt\Function_) {
            $functions["$node->namespacedName"][] = $node;
        }
    }
}

function place(Node $node): string {
    return $node->getAttribute('path') . ':' . $node->getStartLine();
}

function around(Node $node, string $kind): ?Node {
    do {
        $node = $node->getAttribute('parent');
    } while ($node && !$node instanceof $kind);
    return $node;
}

function parameter(?Node $function, string $name): ?Node {
    return current(array_filter($function->params ?? [], fn($each) => $each->var->name === $name)) ?: null;
}

// Returns the function whose variable a name is, or null at the top of a file.
function scope(Node $node, string $name): ?Node {
    $function = around($node, Node\FunctionLike::class);
    $isCaptured = $function instanceof Expr\ArrowFunction && !parameter($function, $name)
        || $function instanceof Expr\Closure && array_filter($function->uses, fn($use) => $use->var->name === $name);
    return $isCaptured ? scope($function, $name) : $function;
}

function variableKey(Node $variable): string {
    $scope = scope($variable, $variable->name);
    return ($scope ? spl_object_id($scope) : $variable->getAttribute('path')) . " $variable->name";
}

function classOf(?Node $node): ?Node {
    global $classes;
    return match (true) {
        $node instanceof Node\NullableType => classOf($node->type),
        $node instanceof Expr\New_ => classOf($node->class),
        $node instanceof Node\Name && "$node" === 'parent' => classOf(around($node, Stmt\Class_::class)?->extends),
        $node instanceof Node\Name && $node->isSpecialClassName(), $node instanceof Expr\Variable && $node->name === 'this' => around($node, Stmt\ClassLike::class),
        $node instanceof Node\Name => $classes["$node"][0] ?? null,
        $node instanceof Expr\Variable && is_string($node->name) => classOf(parameter(scope($node, $node->name), $node->name)?->type),
        $node instanceof Expr\PropertyFetch && $node->name instanceof Node\Identifier => classOf(member(classOf($node->var), "\$$node->name")[1] ?? null),
        default => null,
    };
}

// Returns the name and the type of a member, which is spelled as method(), $property or CONSTANT.
function member(?Node $class, string $wanted): ?array {
    if (!$class) {
        return null;
    }
    $members = [];
    foreach ($class->stmts as $statement) {
        if ($statement instanceof Stmt\ClassMethod) {
            $members["$statement->name()"] = [$statement->name];
            foreach (array_filter($statement->params, fn($each) => $each->flags) as $promoted) {
                $members['$' . $promoted->var->name] = [$promoted->var, $promoted->type];
            }
        } elseif ($statement instanceof Stmt\EnumCase) {
            $members["$statement->name"] = [$statement->name];
        }
        foreach ($statement->props ?? [] as $property) {
            $members["\$$property->name"] = [$property->name, $statement->type];
        }
        foreach ($statement->consts ?? [] as $constant) {
            $members["$constant->name"] = [$constant->name];
        }
    }
    $traits = array_merge(...array_column($class->getTraitUses(), 'traits'));
    $parents = $class instanceof Stmt\Interface_ ? $class->extends : [$class->extends ?? null];
    foreach ([...$traits, ...$parents, ...$class->implements ?? []] as $base) {
        $members[$wanted] ??= member(classOf($base), $wanted);
    }
    return $members[$wanted] ?? null;
}

// Returns the node to click and the places that define it, or null if it can't tell.
function judge(Node $node, array $mentions): ?array {
    global $classes, $functions;
    $parent = $node->getAttribute('parent');
    $places = fn($found) => array_map(fn($each) => place($each->name), $found);
    if ($node instanceof Expr\Variable && is_string($node->name) && $node->name !== 'this' && !$parent instanceof Node\Param) {
        return [$node, $mentions[variableKey($node)]];
    }
    if ($node instanceof Node\Name && $parent instanceof Expr\FuncCall) {
        return [$node, $places($functions[(string) $node->getAttribute('namespacedName')] ?? $functions["$node"] ?? [])];
    }
    if ($node instanceof Node\Name\FullyQualified && !$parent instanceof Expr\ConstFetch) {
        return [$node, $places($classes["$node"] ?? [])];
    }
    $spelling = match (true) {
        !$node instanceof Node\Identifier => null,
        $parent instanceof Expr\MethodCall, $parent instanceof Expr\StaticCall => "$node()",
        $parent instanceof Expr\PropertyFetch, $parent instanceof Expr\StaticPropertyFetch => "\$$node",
        $parent instanceof Expr\ClassConstFetch => "$node",
        default => null,
    };
    $class = $spelling ? classOf($parent->var ?? $parent->class) : null;
    $member = $class ? member($class, $spelling) : null;
    return $class ? [$node, $member ? [place($member[0])] : []] : null;
}

$mentions = $clicks = [];
foreach ($nodes as $node) {
    if ($node instanceof Expr\Variable && is_string($node->name)) {
        $mentions[variableKey($node)][] = place($node);
    }
}
foreach ($nodes as $node) {
    [$name, $truth] = judge($node, $mentions) ?? [null, null];
    if ($name) {
        $path = $name->getAttribute('path');
        $before = substr($texts[$path], 0, $name->getEndFilePos());
        $clicks[] = ['Path' => $path, 'Line' => $name->getStartLine(), 'Offset' => strlen($before) - strrpos("\n$before", "\n"),
            'Kind' => $truth ? 'name' : 'library', 'Truth' => $truth];
    }
}
echo json_encode($clicks);
