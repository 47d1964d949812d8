package io.tidetable.bench.plot;

import java.io.Writer;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** The few shapes that a chart needs. */
final class Svg {
    private final XMLStreamWriter xml;

    Svg(Writer out, int width, int height) throws XMLStreamException {
        xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(out);
        xml.writeStartElement("svg");
        xml.writeDefaultNamespace("http://www.w3.org/2000/svg");
        attributes("width", width, "height", height, "font-family", "sans-serif", "font-size", 11);
        shape("rect", "width", width, "height", height, "fill", "white");
    }

    void line(long x1, long y1, long x2, long y2, String colour, boolean dashed) throws XMLStreamException {
        shape(
                "path",
                "d",
                "M" + x1 + " " + y1 + "L" + x2 + " " + y2,
                "stroke",
                colour,
                "stroke-dasharray",
                dashed ? "4 3" : "none");
    }

    void polyline(String points, String colour) throws XMLStreamException {
        shape("polyline", "points", points, "stroke", colour, "stroke-width", 1.5, "fill", "none");
    }

    /** @param anchor start, middle or end */
    void text(long x, long y, String anchor, String colour, String text) throws XMLStreamException {
        xml.writeStartElement("text");
        attributes("x", x, "y", y, "text-anchor", anchor, "fill", colour);
        xml.writeCharacters(text);
        xml.writeEndElement();
    }

    void finish() throws XMLStreamException {
        xml.writeEndDocument();
        xml.flush();
    }

    private void shape(String name, Object... namesAndValues) throws XMLStreamException {
        xml.writeEmptyElement(name);
        attributes(namesAndValues);
    }

    private void attributes(Object... namesAndValues) throws XMLStreamException {
        for (int i = 0; i < namesAndValues.length; i += 2)
            xml.writeAttribute(namesAndValues[i].toString(), namesAndValues[i + 1].toString());
    }
}
