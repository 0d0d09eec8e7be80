"""An NDJSON string with half a surrogate pair, as a cut emoji leaves, is refused without its cause.

Steps: load an event whose `title` ends with the escape of U+D83D. With --control, the pair is whole.

Got: "invalid JSON".
Expected: U+FFFD, or a message that names the column.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        title = "hi \\ud83d" + "\\ude00" * IS_CONTROL
        line = f'{{"user_id": "ana", "timestamp": "2026-11-02", "event_type": "click", "title": "{title}"}}\n'
        result = cluster.run_command("load", "ads", cluster.write_file("events.ndjson", line))
        check(result.returncode == 0 or 'column "title"' in result.stderr, result.stderr.strip())


run_case(case)
