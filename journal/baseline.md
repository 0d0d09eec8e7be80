# The baseline commit

`b628c8fe5c5da625acb0affcbd45d4823aa2e3e9`, tagged `baseline`, is the first commit at which the main job runs from
start to finish: `userseq demo` starts three nodes, loads, feeds live events and prints the four analyses. Speed work
is measured against it.
