package io.tidetable.system.derived;

class MeetingsInNamedJobsTest extends Meetings {
    MeetingsInNamedJobsTest() {
        super("club");
    }
}
