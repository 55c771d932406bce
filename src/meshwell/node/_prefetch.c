/* The cache lines of Python objects. `_prefetch.pyi` documents the functions.
 *
 * A recorded address is only ever prefetched, which cannot fault, so a stale one is harmless. */
#include "native.h"

enum { LINE_BYTES = 64 };
/* The leading bytes that are recorded of an object, its attribute values and a small dict's table. */
enum { OBJECT_BYTES = 256, VALUES_BYTES = 96, SMALL_TABLE_BYTES = 160, SMALL_DICT_SIZE = 8 };

/* The caller checks PyErr_Occurred. */
static void add_range(PyObject *lines, const void *start, size_t byte_count) {
    size_t line = (size_t)start / LINE_BYTES, end = (size_t)start + byte_count;
    for (; start && line * LINE_BYTES < end && !PyErr_Occurred(); line++) {
        PyObject *number = PyLong_FromSize_t(line);
        if (number) PySet_Add(lines, number);
        Py_XDECREF(number);
    }
}

static void add_type(PyObject *lines, PyTypeObject *type) {
    if (!PyType_HasFeature(type, Py_TPFLAGS_MANAGED_DICT)) return add_range(lines, type, sizeof *type);
    /* A plain class is a heap type, of which specialized bytecode reads only two versions. */
    PyHeapTypeObject *heap_type = (PyHeapTypeObject *)type;
    add_range(lines, &type->tp_version_tag, 1);
    add_range(lines, &heap_type->ht_cached_keys, 1);
    add_range(lines, heap_type->ht_cached_keys, 1);
}

static void add_object(PyObject *lines, PyObject *object) {
    PyTypeObject *type = Py_TYPE(object);
    if (PyType_Check(object)) return add_type(lines, (PyTypeObject *)object);
    size_t size = PyUnicode_Check(object) ? sizeof(PyASCIIObject) : (size_t)type->tp_basicsize;
    if (PyTuple_Check(object) || PyCode_Check(object)) size += Py_SIZE(object) * type->tp_itemsize;
    add_range(lines, object, PyCode_Check(object) ? size : Py_MIN(size, OBJECT_BYTES));
    if (PyList_Check(object)) add_range(lines, ((PyListObject *)object)->ob_item, 1);
    if (PyDict_Check(object))
        add_range(lines, ((PyDictObject *)object)->ma_keys,
                  PyDict_GET_SIZE(object) <= SMALL_DICT_SIZE ? SMALL_TABLE_BYTES : 1);
    if (PyCFunction_Check(object)) add_range(lines, ((PyCFunctionObject *)object)->m_ml, 1);
    if (type == &PyMethodDescr_Type) add_range(lines, ((PyMethodDescrObject *)object)->d_method, 1);
#if PY_VERSION_HEX < 0x030C0000
    /* Python 3.11 keeps the pointer to an instance's attribute values four words before it. */
    if (PyType_HasFeature(type, Py_TPFLAGS_MANAGED_DICT)) {
        add_range(lines, (void **)object - 4, 1);
        add_range(lines, ((void **)object)[-4], VALUES_BYTES);
    }
#endif
}

static PyObject *add_objects(PyObject *self, PyObject *args) {
    PyObject *lines, *objects;
    if (!PyArg_ParseTuple(args, "O!O!", &PySet_Type, &lines, &PyList_Type, &objects)) return NULL;
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(objects); i++) add_object(lines, PyList_GET_ITEM(objects, i));
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

/* The layout of a dict's table is private, so the table is searched for the keys' addresses. */
static PyObject *add_entries(PyObject *self, PyObject *args) {
    PyObject *lines, *module, *keys;
    if (!PyArg_ParseTuple(args, "O!O!O!", &PySet_Type, &lines, &PyModule_Type, &module, &PyList_Type, &keys))
        return NULL;
    PyDictObject *namespace = (PyDictObject *)PyModule_GetDict(module);
    REQUIRE(namespace && PyDict_CheckExact(namespace) && !namespace->ma_values);
    PyObject *size = PyObject_CallMethod((PyObject *)namespace, "__sizeof__", NULL);
    if (!size) return NULL;
    PyObject **word = (PyObject **)namespace->ma_keys;
    PyObject **end = word + (PyLong_AsSize_t(size) - sizeof *namespace) / sizeof *word;
    for (Py_ssize_t index = 0; word < end && index < PyList_GET_SIZE(keys); word++) {
        if (*word != PyList_GET_ITEM(keys, index)) continue;
        add_range(lines, word, 2 * sizeof *word);
        index++;
    }
    Py_DECREF(size);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *prefetch_lines(PyObject *self, PyObject *lines) {
    REQUIRE(PyBytes_Check(lines));
    const uint64_t *line = (uint64_t *)PyBytes_AS_STRING(lines);
    for (Py_ssize_t count = PyBytes_GET_SIZE(lines) / sizeof *line; count > 0; count--)
        __builtin_prefetch((void *)(size_t)(*line++ * LINE_BYTES));
    Py_RETURN_NONE;
}

DEFINE_MODULE(_prefetch, METHOD(add_objects), METHOD(add_entries), {"prefetch_lines", prefetch_lines, METH_O})
