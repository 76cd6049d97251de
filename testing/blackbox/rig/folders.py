"""Accidents that befall a finished results folder, after which its owner runs `resume`. For PHOLD only."""

import shutil

from record import commands


def part(table, number):
    return table / f"part-{number:06}.parquet"


def copy_a_part_to_the_next_number(table):
    return shutil.copy(part(table, 0), part(table, len(list(table.glob("part-*")))))


def copy_a_part_to_a_far_number(table):
    return shutil.copy(part(table, 0), part(table, 999))


def overwrite_a_part_with_another(table):
    shutil.copy(part(table, 0), part(table, 1))


def delete_a_part(table):
    part(table, 1).unlink()


ACCIDENTS = [copy_a_part_to_the_next_number, copy_a_part_to_a_far_number, overwrite_a_part_with_another, delete_a_part]


def resume_after_each_accident(run, folder):
    table = folder / run.tables[0]
    for accident in ACCIDENTS:
        stray = accident(table)
        commands.inspect(run, folder, "resume", folder, "--no-report", accident=accident.__name__, stray=stray and stray.name)
        if stray:
            stray.unlink(missing_ok=True)


def harm_finished_folders(trial):
    """The cluster's, a local run's and a sequential run's. The last two also show that the engine does not shape the parts."""
    run = trial.run
    resume_after_each_accident(run, run.results)
    for name, *engine in [("local", "--workers", 3, "--checkpoint-interval", "100ms"), ("sequential", "--sequential")]:
        folder = run.folder / name
        scenario = [trial.arguments[0], "--set", "phold.work_ns=0"]
        commands.inspect(run, folder, "run", *scenario, *engine, "--out", folder, "--no-report")
        resume_after_each_accident(run, folder)
        commands.execute(run, "verify", folder, expected=0)
        copy_a_part_to_the_next_number(folder / run.tables[0])
        commands.execute(run, "verify", folder, expected=4)
        shutil.rmtree(folder)
