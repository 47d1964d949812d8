package io.tidetable.system.derived;

class FailoverMeetingsInJobsTest extends FailoverMeetings {
    FailoverMeetingsInJobsTest() {
        super("club");
    }
}
