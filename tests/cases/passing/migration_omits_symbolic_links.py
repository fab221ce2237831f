"""The "Migrate in" procedure of backup.md, from a directory with a symbolic link to a file and one to a directory.

It must copy those masters, or fail. The control run has copies instead of links.
"""

from harness import Cluster, finish_case
from operator_common import Workstation, create_client, parse_arguments, read_blocks

arguments = parse_arguments(__doc__)
with Cluster(arguments.program, 21000, 4, 3) as cluster:
    shell, link = Workstation(cluster), "cp -r" if arguments.control else "ln -s"
    shell.run_shell(
        f"mkdir source volume2 && echo a > source/a.mov && echo b > volume2/b.mov && "
        f"{link} $PWD/volume2 source/show && {link} $PWD/volume2/b.mov source/c.mov",
        is_quiet=True,
    )
    commands = (
        read_blocks("backup.md", "Migrate in")[0].replace("old:masters", "source").splitlines()[:2]
    )
    exit_codes = [shell.run_shell(command).returncode for command in commands]
    keys = [
        entry["Key"]
        for entry in create_client(cluster).list_objects_v2(Bucket="masters")["Contents"]
    ]
finish_case("keys", f"{keys} exit_codes={exit_codes}", len(keys) == 3 or any(exit_codes))
