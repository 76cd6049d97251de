import shutil
import subprocess
import sys
from pathlib import Path

import tidewarp

ROOT = Path(__file__).resolve().parents[2]


def test_the_command_is_installed_and_rust_is_not():
    assert shutil.which("cargo") is None and shutil.which("rustc") is None
    assert Path(tidewarp.__file__).is_relative_to(sys.prefix)
    assert Path(shutil.which("tidewarp")).is_relative_to(sys.prefix)
    assert subprocess.check_output(["tidewarp", "--version"], text=True).split()[1] == tidewarp.__version__


def test_the_program_is_stripped():
    assert b"\0.symtab\0" not in Path(shutil.which("tidewarp")).read_bytes()[-4096:]


def test_the_types_are_sound_and_catch_a_callers_mistake():
    mypy = [sys.executable, "-m", "mypy", "--config-file", ROOT / "pyproject.toml"]
    subprocess.run([*mypy, "--package", "tidewarp"], check=True)
    mistake = "import tidewarp; tidewarp.run('town.toml', out='town', wokers=2)"
    verdict = subprocess.run([*mypy, "-c", mistake], check=False, capture_output=True, text=True)
    assert 'did you mean "workers"' in verdict.stdout


def test_bash_completes_commands_and_options():
    def completed(*words):
        script = f"""source <(tidewarp completions bash); COMP_WORDS=(tidewarp {" ".join(words)}); COMP_CWORD={len(words)}
            _tidewarp tidewarp "${{COMP_WORDS[-1]}}" "${{COMP_WORDS[-2]}}"; echo "${{COMPREPLY[@]}}" """
        return subprocess.check_output(["bash", "-c", script], text=True).split()

    assert completed("exa") == ["example"]
    assert completed("import", "--grav") == ["--gravity"]
