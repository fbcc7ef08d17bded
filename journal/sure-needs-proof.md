# What makes a definition sure

## The problem

A click was sure whenever it had found one candidate. By real compilers, about one such answer in 70 was wrong outside Go and Python.

## Options

| Option | Outcome |
|---|---|
| Be sure only in Go and Python | Not built. Most clicks elsewhere are on locals, and would open a list for nothing |
| Mend each reported rule | Not enough alone. The first run beside javac and clang showed as many kinds again, such as inherited overloads and macros behind an `#if` |
| **Ask each step for proof, and offer the other candidates without it** | Chosen |

| A step | Its proof |
|---|---|
| Any name | The declaration is of a kind that can stand there, and takes that many arguments |
| A bare name | No token between the two may bind it, and no base of a class around it has the name |
| Another file's name | That file declares the package, namespace or module that this one sees. In JavaScript it exports the name. In C it is included by every build, or a prototype is |
| A member | The qualifier has one declared type, or one operand as its value. A union, an `Option` or a tested type is a doubt |
| A search | Its page wasn't cut |

JavaScript got a reader of its own, since its scopes shared too little with the others'.
