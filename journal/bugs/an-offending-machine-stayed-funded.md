# After a refounding, a machine's burn was paid out as earnings

Nobody makes good by hand any more: a refounding now [replays the log](../backup-before-money.md).

**Found by** a model's independent test of the operator's tools.

**How it showed.** A machine's lost offence was made good as the manual said. Its owner could be paid 58,635, not 28,635, and the machine kept 70,000 and its allowance.

**Cause.** `--offender` ended only the weight. The manual had the burn debited from the machine, which holds no earnings.

**Fix.** `--offender` also sets a machine's allowance to 0 and returns its funds, as a settlement does. The burn is debited from the owner, like a fee.

**Test.** `TestAMachinesLostOffenceIsMadeGoodAsItWasSettled`. **Cost.** None.
