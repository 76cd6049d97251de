# The guide's unit restarted a refused agent for ever

**Who found it.** A review of the design.

**How it showed.** An agent with a wrong command line was started again every second, and never showed as failed.

**The cause.** The unit had `Restart=always`, and no limit.

**The fix.** It has `RestartPreventExitStatus=2`.

**The test.** `testing/deployment/systemd.sh` holds that against the code that a refused agent exits with. The unit has not been run under systemd itself.

**The cost.** None.
