add_test(NAME protocol_model COMMAND chrt --idle 0 ${CMAKE_CURRENT_SOURCE_DIR}/check_model.py)
set_tests_properties(protocol_model PROPERTIES PROCESSORS 4 LABELS exhaustive)
