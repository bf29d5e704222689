# An order with `at_once` took back the time that an outage had added

**Found by** a model tester, at 6e67e5ec.

**How it showed.** `params --at-once --fee 77`, just after an outage, brought the published deadlines forward. In escalation it excused no duty.

**Cause.** The order ended every open window no later than if it began anew, even one that it did not shorten. The time for hosts to come back can exceed that.

**Fix.** Under rules 6 only a window that gets shorter moves.

**Cost.** None.

**Tests.** `TestAnOrderAtOnceTakesBackNoTimeThatAnOutageAdded`, which fails without the fix.
