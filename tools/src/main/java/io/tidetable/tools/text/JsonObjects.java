package io.tidetable.tools.text;

import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The JSON objects of results and of a backup's files. */
public final class JsonObjects {

    private JsonObjects() {}

    public static ObjectNode object() {
        return JsonMapper.shared().createObjectNode();
    }
}
